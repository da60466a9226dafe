# A log replica without disk space kept receiving writes

## Found by

An independent tester (a model).

## Symptom

In a split, a node with `disk-limit-mib: 48` refused writes to its own shards, but its log grew to 140 MiB.

## Cause

A shortage applied only to the shards of which the node is a full replica. In a split, a log replica keeps every entry too.

## Fix

The node notifies the full replicas of all its shards. If it has no room for its log, an origin refuses writes to the shards for which it is using that log replica.

## Cost

In a split, one full disk stops about twice as many of its region's shards.

## Test

`TestOriginRefusesWritesForAFullLogReplicaOnlyWhileItIsInUse`.
