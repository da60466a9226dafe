# Rebuilds, drains and restores ignore memory and disk

## Found by

A review of the code (by a model).

## Symptom

A node takes more shards although it has no room, so nodes that are 70% full can run out together.

## Cause

Only writes and schema changes are checked against a node's resources. The planner and the copying of a shard are not.

## Fix

Open. The planner would need each shard's size and each node's free space.

## Cost

None so far.

## Test

`TestKnownIssueFullNodeCopiesShards` shows the copying. It covers neither the planner nor restores.
