# A partly restored cluster gave answers that looked complete

## Found by

An independent tester (a model).

## Symptom

During a restore, or after an interrupted one, queries lacked whole shards with `degraded: false`, and the status was healthy.

## Cause

The collections exist before the uploads, and a shard that awaits its upload looks like an empty one.

## Fix

The restore commits a stage to the metadata before the schemas, and another after the digests. Between them, routers refuse reads and writes, and storage nodes refuse backups.
The stage only rises, so a late request cannot close the cluster again. `/readyz` is unaffected, because the command itself may use a load balancer.

## Cost

Two metadata changes. A restore by the command of an older version is not marked.

## Test

`TestPartlyRestoredClusterServesNoData`.
