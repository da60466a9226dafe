# A move that waits for a full target fills its peers' logs

## Found by

An independent tester (a model).

## Symptom

While a replacement waited for a target without room, the logs of the other replicas grew to twice their disk limit. They then refused new data on all their shards.

## Cause

Replicas kept every entry for the joining replica, which fetched none. The rule that stops writes before the log fills the disk applied only to unreachable peers.

## Fix

A node's shortage notice says whether it copies nothing. Its peers then keep no entries for its joining replicas that have reported no freshness proof. Those install a snapshot once there is room.

An active replica on an empty disk cannot be told from one that restarted with entries of its own, so its peers still keep their logs. They now count it as absent.

## Cost

A partly copied shard is copied again. Peers that run 0.2.0 ignore the notice's new field and keep their logs.

## Test

`TestLogIsNotKeptForAJoiningReplicaThatCannotCopy`, `TestActiveReplicaThatCannotCopyIsAbsent` and `TestFullNodeCopiesNoShardUntilItHasRoom`.
