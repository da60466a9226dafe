# Clearing a large set stalled the node's writes

## Found by

An independent tester of the latest fixes (a model).

## Symptom

When an entity with 2.4 million set elements expired, a write of another entity took 1.2 to 1.5 s.

## Cause

A clearing op can now have 16 MiB. `SetClearingTimestamp` decoded all its elements under the node's mutex.

## Fix

It stops at the first set element, since the records that it stamps come before them.

## Cost

None.

## Test

`TestSetClearingTimestampDecodesNoSetElements`.
