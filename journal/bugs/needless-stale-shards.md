# Shards are stale behind a snapshot, or named stale when they are current

## Found by

`feeddb verify`, and the developers.

## Symptom

A serving shard becomes stale while another is installed on a slow disk. A router named a shard stale for up to 810 ms after it had caught up.

## Cause

Fetched entries wait in the pipeline of the [installation](../snapshot-installation.md). A node sent no update to the top tier merely because a shard had become current.

## Fix

A node now checks every 25 ms whether a shard that it reported stale is current, and then sends an update.

The first symptom is open. It needs a third pipeline, which is untried.

## Cost

40 wakeups a second on a node with stale shards.

## Test

`TestKnownIssueServingShardBecomesStaleBehindAnInstallation` and `TestCopyLearnsPromptlyThatShardsAreCurrent`.
