# A restore during a shard move waited for a removed replica

## Found by

An independent tester (a model).

## Symptom

After `node add --no-wait`, `feeddb restore` failed with `shard_missing` at its timeout, and left the cluster closed until a rerun.

## Cause

The command read the placement once.

## Fix

Before it retries a step, it reads the placement again, and starts over if that has changed.

## Cost

Each new start verifies the backup's files again.

## Test

`TestRestoreFollowsAShardThatHasMoved`.
