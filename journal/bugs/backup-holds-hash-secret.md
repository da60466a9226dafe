# Backups held the hash secret of their cluster

## Found by

An independent tester of limits and security (a model).

## Symptom

`/v1/backup/download` returned the secret in the header of each snapshot.

## Cause

A backup used the snapshot that replicas send each other, whose header has the whole catalog.

## Fix

A backup snapshot has a zero secret. A restored cluster draws its own in any case.

## Cost

None. Earlier backups still hold the secret.

## Test

`TestRestoredClusterEqualsOriginal` in `internal/storagenode/backup`.
