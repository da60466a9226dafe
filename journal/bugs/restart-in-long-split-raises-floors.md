# After a restart in a split beyond the retry window, a resend undoes a later write

## Found by

An independent tester of the fixes of write order (a model).

## Symptom

With `--retry-window 10s` and op ids 60 s ahead, 7 of 12 titles returned to their older values.

## Cause

The restarted node copies a neighbour's `reject_before`, which rests on proofs of other shards, and `computeFloor` raises the floor to it.

## Fix

Open. Untried: refuse such an op retryably while a copied promise exceeds its proven floor.

## Cost

None so far.

## Test

`TestKnownIssueRestartInALongSplitRaisesFloors` in `internal/lab/simulation`.
