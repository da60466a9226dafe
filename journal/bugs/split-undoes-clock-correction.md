# A split undid the correction of most clocks

## Found by

An independent tester (a model).

## Symptom

Two regions' slow clocks were corrected. The third was then cut off, returned to its own slow time, and its later writes lost.

## Cause

A node took clocks in reach that showed the time before a jump as proof that they had undone it, although they had never made it.

## Fix

The time returns only if a clock that made the jump has returned.

## Cost

A cut-off region with right clocks keeps a wrong jump of the majority, as the majority does.

## Test

`TestSplitDoesNotUndoACorrectionOfMostClocks`.
