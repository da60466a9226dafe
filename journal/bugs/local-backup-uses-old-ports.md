# A local cluster on new ports could not be backed up

## Found by

An independent tester (a model).

## Symptom

After `feeddb local start` with another `--base-port`, `feeddb backup` called the old ports.

## Cause

The status gave each node's URL from the shard map, while only peer addresses followed the new ports.

## Fix

The status resolves a node as the transport does.

## Cost

None.

## Test

`TestBackupOfLocalClusterOnNewPorts`.
