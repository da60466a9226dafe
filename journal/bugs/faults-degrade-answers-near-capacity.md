# Faults near capacity give late, incomplete or refused answers

## Found by

The benchmark and the routing model. A review (by a model) found that the model's checks had been loosened.

## Symptom

At 70% of capacity, the model completes 92.4% of the answers under packet loss, and 95.9 to 99.9% with failed or stalling nodes. A router that pauses answers after 63 ms, where 58 are allowed.
An overload with unfair queues leaves 2.9% incomplete. Writers are still paced 100 ms after the last read.

## Cause

Not traced for each case. The pacer follows a moving average of the read rate. [Simpler control](../simpler-control.md#what-remains) has what is known of real processes.

## Fix

Open. The checks that 68eaf32 loosened are back, as ordinary assertions wherever they pass.

## Cost

None so far.

## Test

`TestKnownIssueFaultsDegradeAnswersBelowCapacity`, `TestKnownIssuePausedRouterAnswersLate`, `TestKnownIssueUnfairQueuesLeaveAnswersIncomplete` and `TestKnownIssuePacingOutlastsReads`.
Only real processes under load show the blank answers of a cold top tier, expired leases, and the effect of unprovable queries on feeds.
