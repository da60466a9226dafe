# `/v1/increments` has a wrong `initial` after a set that raced with a clearing

## Found by

An independent tester of the fixes of counters and late ops (a model).

## Symptom

For 10 of 2,150 entities, queries read 6, but `initial` and `increments` summed to -994.

## Cause

The endpoint reports the stored initial value, without the cleared amount that a read adds back.

## Fix

`initial` includes that amount, and the part of a `set` beyond 64 bits. The call also names the collection's `cleared_version`, so a node does not answer from a deleted collection with the same id.

## Cost

The call has one more field from op format 3.

## Test

`TestCounterPartsIncludeAClearedAmount` and `TestIncrementsOfAnotherCollectionAreRefused`.
