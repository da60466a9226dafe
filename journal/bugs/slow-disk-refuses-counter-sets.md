# One slow disk made its region refuse counter sets

## Found by

An independent tester of the latest fixes (a model).

## Symptom

With an fsync delay of 2 s on one node, its region refused nearly every counter `set` that had a recent token and a `Feeddb-Expires` of 1 s.

## Cause

The set first waited 1 s for its origin to apply the other replicas' entries, which a slow log cannot do. The attempt had expired when the router reached the next replica.

## Fix

The wait ends as soon as the log is slow or stalled, and the write is refused as overloaded. Skipping the wait only at its start would miss a log that becomes slow during it.

## Cost

The other ops of that node's batch go to another replica too.

## Test

`TestSlowLogDivertsACounterSetBeforeItsBarrierTimesOut` and `TestStalledCommitEndsTheBarrierOfACounterSet`.
