# `/v1/increments` reads all values of a large entity

## Found by

An independent tester (a model).

## Symptom

A request that named one large entity 2,000 times took 10 CPU seconds.

## Cause

`VisitIncrementedCounters` read and decoded the whole entity for each id, under the shard's mutex.

## Fix

It reads the entity's outline, which is in memory and has no long values.

## Cost

None.

## Test

`TestIncrementsOfALargeEntityNeedNoReadOfItsValues`.
