# Saving a large set stalls its node

## Found by

A measurement of [large entities](../large-entities.md).

## Symptom

A set of 2 million elements delayed answers by up to 87 ms.

## Cause

The set is one record, which Pebble's table writer copies twice without preemption.

## Fix

Open. Several records for one set would change the disk format.

## Cost

None so far.

## Test

`TestKnownIssueLargeSetIsSavedAsOneRecord` measures the record, not the stall.
