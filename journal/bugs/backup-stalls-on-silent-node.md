# One paused node stalled a backup again for each shard

## Found by

An independent tester of the operator's tools (a model).

## Symptom

An empty cluster of 64 shards was not copied after 30 s.

## Cause

Each shard started with the replica of the router's region, and waited for its timeout.

## Fix

A node is tried last if the status calls it unreachable, or if its last call had no response.

## Cost

A node that falls silent during a backup still costs one timeout.

## Test

`TestSilentReplicaIsTriedLast` in `internal/storagenode/backup`.
