# An interrupted restore could not be finished once entities were cleared

## Found by

An independent tester (a model).

## Symptom

The second run of `feeddb restore` failed with `already holds other data`, and the cluster refused all requests for good.

## Cause

The restored shards logged clearing ops for the backup's expired entities, so their version vectors no longer matched the snapshots.

## Fix

No clearing op is logged until the restore has finished.

## Cost

Expired entities keep their memory until then.

## Test

`TestNoClearingOpIsLoggedDuringARestoreOrAnUpgrade`.
