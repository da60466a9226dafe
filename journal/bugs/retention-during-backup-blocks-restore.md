# A backup during which a retention was added could not be restored

## Found by

An independent tester of backups (a model).

## Symptom

`backup` and `restore --verify-only` succeeded, and every restore failed after its whole timeout with different digests.

## Cause

A retention removes one term from a digest. The expected digest used each file's own catalog, but the cluster gets the newest.

## Fix

The expected digest uses the newest catalog. The files are unchanged, so existing backups of this kind restore too.

## Cost

None.

## Test

`TestSnapshotDigestFollowsALaterRetention` in `internal/engine/store`.
