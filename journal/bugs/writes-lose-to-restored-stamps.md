# Writes lose to the stamps of a backup

## Found by

An independent tester (a model). A reviewer (a model) found the horizon by reading.

## Symptom

After a restore of data that was written under fast clocks, acknowledged writes had no effect. With a longer retry window than the source had, a resent increment could count twice.

## Cause

A restore gave the node neither the highest stamp of the backup nor its horizon.

## Fix

The node logs that stamp before it installs the shard. The horizon of every loaded or installed shard raises `reject_before`. A horizon or an eviction time in the future is lowered to the present.

## Cost

The new cluster inherits the lead of the timestamps.

## Test

`TestRestoreOrdersWritesAfterTheBackup` and `TestAdaptSnapshotReportsStampsAndLimitsTimes`.
