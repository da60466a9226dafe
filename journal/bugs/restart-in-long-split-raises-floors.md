# After a restart in a split beyond the retry window, a resend undoes a later write

## Found by

An independent tester of the fixes of write order (a model).

## Symptom

With `--retry-window 10s` and op ids 60 s ahead, 7 of 12 titles returned to their older values.

## Cause

The restarted node copies a neighbour's `reject_before`, which rests on proofs of other shards, and `computeFloor` raises the floor to it.

## Fix

With a retry window of 80 minutes or more, `reject_before` always trails by the most that an `op_id` may be ahead, so no copy of it raises a floor.
With a shorter one, it also waits for the proofs of the other full replicas of the node's shards. A node that starts on an old disk, or copies a promise that its neighbour has copied, can still get too high a value there.
Refusing ops under a copied promise was rejected: with a short window it would refuse every ordered op after a restart in a split.

Not raising the floor to `reject_before` was tried. It passes the open case and 200 seeds, but makes replicas differ for good: a duplicate writes at its floor,
so a resent `add` revived its element on a replica that had reclaimed the later `remove`, and not on one that had not.
A cut-off node can only raise the floor, leave it, or refuse the op. What remains is to trail by 10 minutes with every window, which is the delay that a short window is chosen to avoid.

## Cost

With the default window, reclamation is 10 minutes later.

## Test

`TestResendAfterRestartInLongSplitKeepsOrder` and `TestPromiseOfDefaultRetryWindowPrecedesEveryAdmittedCopy`.
`TestKnownIssueOldDiskRaisesFloorsWithAShortRetryWindow` shows the open case: both nodes of a region start on old disks, copy a promise, and are cut off before they catch up.
