# Clearing erases increments that follow a renewal

## Found by

An independent tester (a model).

## Symptom

An expired entity was renewed in one region and then incremented in another, over a flapping link. It read 0 views instead of 1,000.

## Cause

The clearing replica had the increment but not yet the renewal, and subtracted the present sums.

## Fix

It holds the ops until its shard is current as of their computation, and discards those of an entity whose registers have changed since.

## Cost

A run of expiry waits for one freshness proof for each 8 MiB of ops, and reads each entity twice.

## Test

`TestClearingWaitsForAcknowledgedRenewals`.
