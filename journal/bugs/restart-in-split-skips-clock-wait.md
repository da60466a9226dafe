# After a restart in a split, a copy can move an acknowledged op back

## Found by

An independent tester of the fixes of write order (a model).

## Symptom

A copy reached the other side within 500 to 700 ms of the acknowledgement. All 8 titles returned to their older values, and 8 counter sets cancelled later increments.

## Cause

The origin delays its reply until its peers' clocks have passed the stamp. It skips a peer that it has not heard since its own start. Its estimate is also wrong for a slow peer that has restarted in the split, which then uses its region's raw clocks.

## Fix

Open. Untried: wait for the own time plus a margin if a peer has no estimate, and use the earlier of an unreachable peer's corrected and raw clocks.

## Cost

None so far.

## Test

`TestKnownIssueRestartInASplitSkipsTheClockWait` in `internal/lab/simulation`.
