# A router refuses a query without need, or names healthy shards missing

## Found by

The top tier's simulation.

## Symptom

Seeds 370, 463 and 718 refuse a query. Seed 341 names healthy shards missing.

## Cause

In seed 341, a viewer lookup in another region leaves too little time. Seeds 463 and 718 refuse 72 and 86 ms after a pause. Seed 370 has no pause, and is not explained.

## Fix

Open. Seed 718 fails only in some runs, so the simulation does not always replay exactly. That cause is unknown too.

## Cost

None so far.

## Test

`TestKnownIssueSeedsViolateAvailability`.
