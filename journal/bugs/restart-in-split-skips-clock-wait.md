# After a restart in a split, a copy can move an acknowledged op back

## Found by

An independent tester of the fixes of write order (a model).

## Symptom

A copy reached the other side within 500 to 700 ms of the acknowledgement. All 8 titles returned to their older values, and 8 counter sets cancelled later increments.

## Cause

The origin delays its reply until its peers' clocks have passed the stamp. It skips a peer that it has not heard since its own start. Its estimate is also wrong for a slow peer that has restarted in the split, which then uses its region's raw clocks.

## Fix

A node with an unheard peer bounds how far its time can be from that peer's. It adds the possible lag to its stamps, and waits for its own time less the possible lead.
Each bound is at most 550 ms, so a region that restarts in a split with a larger skew is not covered.
Waiting for an unreachable peer's raw clock was rejected: it would delay writes in every split with skew, and miss a clock that changed during the split.
The longer wait let a removed pair acknowledge after it had learned of its removal, so such an op now has the outcome `unknown` (`TestRemovedReplicaReleasesNoDelayedAcknowledgement`).

## Cost

Until the heal, an ordered op with an `op_id` takes 1.1 s in a region that has restarted in a split, and 550 ms on a single restarted node of a minority.
On the majority's side it takes longer only if the clocks in reach differ.

## Test

`TestRestartedOriginWaitsForUnheardPeers` and `TestRestartedRegionWithSkewKeepsOrder`.
Both use a router's write timeout of 3 s instead of the simulation's 1 s, because the wait that the fix adds, with the lead of the test's token or clock, can exceed 1 s.
