# Faults near capacity give late, incomplete or refused answers

## Found by

The benchmark and the routing model. A review (by a model) found that the model's checks had been loosened.

## Symptom

At 70% of capacity, the model completes 92.4% of the answers under packet loss, and 95.9 to 99.9% with failed or stalling nodes. A router that pauses answers after 63 ms, where 58 are allowed.
An overload with unfair queues leaves 2.9% incomplete. Writers are still paced 100 ms after the last read.

Later figures at 70% of capacity: 2% of the answers are incomplete while 5% of the nodes are paused, and 6% are incomplete or refused at 5% packet loss.
Writers stay paced for 0.25 s after 100 queries/s end, and for 1.2 s after 10,000.

## Cause

- With a dead or paused node, the call to another region leaves after up to 9 ms, or 18 as a hedge. Its round trip of 24 ms and the queues take the rest of the deadline.
- With a slow node, most incomplete answers fall into 50 ms during which reads have returned to that node.
- The three late queries are 13 to 18 ms old when the pause of 45 ms begins. Only giving up every query at 13 ms would meet the bound.
- The pacer follows a moving average of the read rate. Ending it after 100 ms without reads would release a backlog of writes in 5% of the gaps at 30 queries/s.
- Packet loss, stalling nodes and unfair queues are not traced.

[Simpler control](../simpler-control.md#what-remains) has what is known of real processes.

## Fix

Open. The checks that 68eaf32 loosened are back, as ordinary assertions wherever they pass.

## Cost

None so far.

## Test

`TestKnownIssueFaultsDegradeAnswersBelowCapacity`, `TestKnownIssuePausedRouterAnswersLate`, `TestKnownIssueUnfairQueuesLeaveAnswersIncomplete` and `TestKnownIssuePacingOutlastsReads`.
Only real processes under load show the blank answers of a cold top tier, expired leases, and the effect of unprovable queries on feeds.
