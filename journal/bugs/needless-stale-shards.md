# Shards were stale behind a snapshot, or named stale when they were current

## Found by

`feeddb verify`, and the developers.

## Symptom

A serving shard became stale while another was installed on a slow disk. A router named a shard stale for up to 810 ms after it had caught up.

## Cause

Fetched entries waited in the pipeline of the [installation](../snapshot-installation.md). A node sent no update to the top tier merely because a shard had become current.

## Fix

A node now checks every 25 ms whether a shard that it reported stale is current, and then sends an update.

Installations have a third pipeline. Reclamation and the removal of shards moved with them, so no new rule has to order those three.

## Cost

40 wakeups a second on a node with stale shards, and two goroutines.

## Test

`TestServingShardStaysCurrentDuringAnInstallation` and `TestCopyLearnsPromptlyThatShardsAreCurrent`.
