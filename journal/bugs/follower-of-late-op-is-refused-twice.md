# One origin refused an op twice with `resend_required`

## Found by

`feeddb verify`, with seed 90214.

## Symptom

A late batch had two ops on one entity, and both were refused. At the unchanged resend, the first was acknowledged and the second was refused again.

## Cause

The refusal of a late op extends to the later ops of its entity, to keep their order. The node remembered only the ops that had a conflict of their own.
Any other op was examined again at the resend, and refused if a newer write had arrived meanwhile. That refusal extended to its successors in turn,
so in the worst case N ops on one entity needed N resends.

## Fix

The node also remembers the ops to which it has extended the refusal.

## Cost

Those ops take entries in the bounded table of refusals. Each node has its own table, so a second origin refuses the resend once too.

## Test

`TestOpThatFollowsARefusedLateOpIsRefusedOnce`.
`TestKnownIssueSecondOriginRefusesAResendAgain` shows the refusal by another node.
