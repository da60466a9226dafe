# Rebuilds, drains and restores ignore memory and disk

## Found by

A review of the code (by a model).

## Symptom

A node takes more shards although it has no room, so nodes that are 70% full can run out together.

## Cause

Only writes and schema changes were checked against a node's resources.

## Fix

From 75% of its memory or disk, a node copies one snapshot of a new shard at a time. From 90% it copies nothing for new shards until it has room, and a restore fails after 15 s. A restored shard waits for the installation of the previous one: checking only at the upload let a fast restore queue all shards before any measurement. The log does not count for copies, because only the end of a rebuild frees it.

The planner still assigns shards by their number, so a move waits for its full target even if another node has room. `feeddb node list` names that target. A command that waits for the move names it too, and exits with 1 after 10 s: at first it waited for ever. One shard of over a tenth of a node can still exceed its limit.

## Cost

A drain or rebuild can wait for an operator, and peers keep their logs meanwhile.

## Test

`TestFullNodeCopiesNoShardUntilItHasRoom`, `TestNodeListNamesOnlyFullTargetsThatBlockAMove` and `TestDrainFailsAndNamesItsFullTarget`.
