# A step of all clocks in a split reorders writes

## Found by

An independent tester (a model).

## Symptom

All clocks stepped 60 s ahead during a split. A write of the cut-off region lost to one that was 12 s older, and a resend on the other side undid a later write.

## Cause

Only the side with a majority of the machines follows the step. Write order assumes that the times of the sides differ by at most 4 s.

## Fix

The resend is fixed: a floor leaves out a recent jump ahead. The other case is open. The cut-off region cannot tell a step of all clocks from a fault of its own. Following its clocks would trade this case for that more common one. A reviewer (a model) proposed that the majority defers the step too. That is untried: a correction would wait for the heal, and a side that restarts after the step would then be the one that differs. Slew clocks instead of stepping them, or step them after the heal.

## Cost

While a jump is in doubt, overwritten values are kept for up to 10 minutes, as in a split.

## Test

`TestFloorIgnoresAJumpOfAllClocks` and `TestKnownIssueClockStepInASplitSeparatesTheSides`.
