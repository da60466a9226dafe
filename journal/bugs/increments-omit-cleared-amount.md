# `/v1/increments` has a wrong `initial` after a set that raced with a clearing

## Found by

An independent tester of the fixes of counters and late ops (a model).

## Symptom

For 10 of 2,150 entities, queries read 6, but `initial` and `increments` summed to -994.

## Cause

The endpoint reports the stored initial value, without the cleared amount that a read adds back.

## Fix

Open. Untried: add that amount to `initial`.

## Cost

None so far.

## Test

`TestKnownIssueIncrementsOmitAClearedAmount` in `internal/engine/store`.
