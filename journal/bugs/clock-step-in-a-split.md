# A step of all clocks in a split reorders writes

## Found by

An independent tester (a model).

## Symptom

All clocks stepped 60 s ahead during a split. A write of the cut-off region lost to one that was 12 s older, and a resend on the other side undid a later write.

## Cause

Only the side with a majority of the machines follows the step. Write order assumes that the times of the sides differ by at most 4 s.

## Fix

A floor leaves out a recent jump ahead, which fixes the resend.

The cut-off region cannot tell a step of all clocks from a fault of its own, so the majority now defers the step too. A node follows once it has heard
all machines but one since the step, or once a peer has followed. Peers of 0.1.0 and 0.2.0 always follow.

These cases stay open:

- A step of over 9 minutes is followed at once. Deferring it would refuse the op ids of clients with corrected clocks for as long as a region is down.
- A side whose nodes all restart after the step has only the stepped clocks. This worked before the fix. The majority cannot see that restart, so it is wrong either with it or without it.
- A side that restarted before the step follows it too, as another tester (a model) found. This also worked before the fix. It has the inputs of a region that booted with wrong clocks and corrected them, which must follow, and is more common.
- The split begins in the heartbeat between the two sides' moves.

## Cost

While two machines are unreachable, a correction of the clocks waits. With a retry window shorter than a step back, op ids from stepped clocks are refused meanwhile.
After a step forward, decayed increments with such ids are refused retryably, as a tester (a model) showed (`TestKnownIssueCorrectionWaitsForTwoDeadMachines`). The fix stays, because a lost write is worse.
While a jump is in doubt, overwritten values are kept for up to 10 minutes, as in a split.

## Test

`TestBothSidesOfASplitFollowAStepAtTheHeal`, `TestStartingNodeAndRouterDeferAStepLikeTheirPeers` and `TestFloorIgnoresAJumpOfAllClocks`.
`TestKnownIssueClockStepInASplitSeparatesTheSides` and `TestKnownIssueSideThatRestartsFollowsADeferredStep` show the first two open cases.
`TestKnownIssueSideThatRestartedBeforeAStepFollowsIt` and `TestKnownIssueSplitBeginsAfterOneSideFollowedAStep` show the other two.
