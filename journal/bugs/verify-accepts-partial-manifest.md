# `restore --verify-only` accepted a manifest with half of the shards

## Found by

An independent tester of the operator's tools (a model).

## Symptom

The command printed "Verified" for 2 of 4 shards.

## Cause

Nothing compared the length of the list with the shard count in the files.

## Fix

They are compared. The printed sizes and entity counts now come from the files.

## Cost

None.

## Test

`TestRestoredClusterEqualsOriginal` in `internal/storagenode/backup`.
