# Shards are stale behind a snapshot, or named stale when they are current

## Found by

`feeddb verify`, and the developers.

## Symptom

A serving shard becomes stale while another is installed on a slow disk. A router names a shard stale for up to 810 ms after it has caught up.

## Cause

Fetched entries wait in the pipeline of the [installation](../snapshot-installation.md). A node sends no update to the top tier merely because a shard has become current.

## Fix

Open. The first needs a third pipeline, and the second an update at each change of the stale shards.

## Cost

None so far.

## Test

`TestKnownIssueServingShardBecomesStaleBehindAnInstallation` and `TestKnownIssueCopyNamesCurrentShardsStale`.
