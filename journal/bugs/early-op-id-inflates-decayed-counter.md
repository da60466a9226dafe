# An early op id inflates a decayed counter

## Found by

The manual stated it as a limit.

## Symptom

An increment whose `op_id` was 10 minutes ahead counted 1,024 times at a half-life of 1 minute.

## Cause

An increment is weighted by the time of its `op_id`, so that all copies are equal.

## Fix

The router refuses the op with the retryable `op_id_early` while the lead exceeds both 2 s and 1/64 of the half-life. Limiting the weight instead would make copies differ.

## Cost

Such increments from a producer with a fast clock are late by its error.

## Test

`TestDecayedIncrementWaitsForItsOpID` and `TestEarlyOpKeepsTheOrderOfItsEntity`.
