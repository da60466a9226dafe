# Clearing a large set stalled the node's writes

## Found by

An independent tester of the latest fixes (a model).

## Symptom

When an entity with 2.4 million set elements expired, a write of another entity took 1.2 to 1.5 s.

## Cause

A clearing op can now have 16 MiB. `SetClearingTimestamp` decoded all its elements under the node's mutex. Later writes also wait while each replica applies the op.

## Fix

Partial. `SetClearingTimestamp` stops at the first set element, since the records that it stamps come before them.
The slowest write then took 0.6 and 1.2 s in two runs, with three replicas on two busy cores. A profile shows about 0.25 s of CPU time for applying the op on one replica.
Smaller ops were rejected, because a crash between two leaves a part of the set, which is worse. Untried: a change kind that removes all elements up to a timestamp.

## Cost

None.

## Test

`TestSetClearingTimestampDecodesNoSetElements`, and `TestKnownIssueClearingOfALargeSetStallsWrites` for the open part.
