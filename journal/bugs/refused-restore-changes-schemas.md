# A refused restore had already changed the live schemas

## Found by

An independent tester of backups (a model).

## Symptom

`feeddb restore` against a cluster in use exited with 1, but had put the backup's shorter `max_age` in place. All 50 live entities expired for good, and a rank profile was gone.

## Cause

The command sent every schema before any node had checked that its shard was empty. It compared only the names of collections, although an upload needs equal ids.

## Fix

The command first reads the cluster's catalog and each replica's version vector from `/v1/backup/state`. Every collection id must hold what an interrupted restore of this backup can leave, and every replica must be empty or equal to its file. It then sends only the missing changes, each with `if_version`. That also stops a rerun from creating its placeholders again.

The digests are now taken at the cluster's time, and not before a file's horizon. With the command's own clock behind, a restore failed after all uploads.

## Cost

One more call for each replica. The command refuses a cluster of an earlier version, which lacks the endpoint.

## Test

`TestOtherSchemasAreRefusedBeforeAnyChange`, `TestSchemasContinueAfterEveryInterruption` and `TestRestoredClusterEqualsOriginal` in `internal/storagenode/backup`.
