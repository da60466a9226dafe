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

No rule covers every step while both sides take writes:

1. Only the minority's clocks step. The majority sees nothing, so the minority must keep its time.
2. All clocks step. The minority has the inputs of 1, so the majority must keep its time too.
3. All clocks step, and the minority's machines reboot. The majority has the inputs of 2, and keeps its time. The minority has those of a different downtime
   (a reboot after the step) or of a boot with wrong clocks (a reboot before it), and must follow.

Two dead machines give the majority the inputs of 2, so a correction must wait for them. A split can also drop the last message of any exchange by which the sides agree to follow, so one side can always move alone.

Five other rules were tried on six estimators, split four to two, with a step of 60 s. Each left the sides 60 s apart in a case in which they now agree:

| Rule | Fixes | Breaks |
|---|---|---|
| Never defer | A restart of the minority; two dead machines | A step without a restart; a step of only the majority's clocks |
| Defer for at most 15 s | The same, after 15 s | The same |
| Never defer, and a minority follows if all clocks in reach step | Every restart; two dead machines | A step of only one side's clocks |
| Defer at the level local too | Every restart before the step | A region that boots with slow clocks and corrects them |
| A restarted process continues its confirmed time, as a saved reading of the boot clock would allow | Every restart without a reboot | One side reboots after the step, and the other restarts its processes |

The argument does not cover a restart without a reboot, and the last rule breaks a rarer case than it fixes. It was tried only in the estimator.
With it, restarting the nodes would no longer end a deferral for dead machines.

Removing the limit of 9 minutes was tried too. `TestKnownIssueClockStepInASplitSeparatesTheSides` still failed, but its peers send the samples of 0.2.0, beside which no step is deferred.
The limit stays because `op_id_in_future` is not retryable: with two machines down, every op id from a corrected clock would get it.

## Cost

While two machines are unreachable, a correction of the clocks waits. With a retry window shorter than a step back, op ids from stepped clocks are refused meanwhile.
After a step forward, decayed increments with such ids are refused retryably, as a tester (a model) showed (`TestKnownIssueCorrectionWaitsForTwoDeadMachines`). The fix stays, because a lost write is worse.
While a jump is in doubt, overwritten values are kept for up to 10 minutes, as in a split.

## Test

`TestBothSidesOfASplitFollowAStepAtTheHeal`, `TestStartingNodeAndRouterDeferAStepLikeTheirPeers` and `TestFloorIgnoresAJumpOfAllClocks`.
`TestKnownIssueClockStepInASplitSeparatesTheSides` and `TestKnownIssueSideThatRestartsFollowsADeferredStep` show the first two open cases.
`TestKnownIssueSideThatRestartedBeforeAStepFollowsIt` and `TestKnownIssueSplitBeginsAfterOneSideFollowedAStep` show the other two.
`TestCutOffRegionFollowsACorrectionAfterAStartWithSlowClocks` shows the case in which a restarted side must follow.
