# Concurrent copies of shards exceed memory and disk

## Found by

An independent tester (a model).

## Symptom

A rebuild filled disks that were 60% full, and the remaining nodes exited with `no space left on device`. A drain took nodes from 70% of their memory limit to 112%.

## Cause

Below 75%, a node started eight downloads at once, and installed all of them without another check. A snapshot's file lies beside the tables that are built from it, and nothing allowed for that. The measurement could also be older than the last installation.

## Fix

A node downloads only as many snapshots as fit below 90%, at twice the mean size of its shards, and one while it has no shard. It measures again after each installation. A download fails once the file system could not hold its tables too, and the node copies nothing until that much is free. A shard whose snapshot is installed fetches its remaining entries during other downloads.

The mean size only limits concurrency. It includes caches and buffers, so as a condition for the first copy it would block moves that fit. One shard of over a tenth of a node's memory can therefore still exceed that limit.

## Cost

Nodes that are more than about half full copy fewer shards at a time. A move needs free disk space of twice its snapshot.

## Test

`TestConcurrentCopiesFitBelowTheSignalLimit` and `TestDownloadFailsWithoutSpaceForItsInstallation`.
`TestKnownIssueCopyOfALargeShardExceedsTheMemoryLimit` shows that the copy of a large shard is permitted.
