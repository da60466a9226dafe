# An unlike took more than was left of its like

## Symptom

With a half-life of 1 h, 100 likes of 4 h ago and 10 withdrawals now gave -3.75 instead of 5.6, and the item ranked last.

## Cause

An increment decayed from the time of its `op_id`, which cannot be older than the retry window, and which also orders the op.

## Fix

An increment may have `at`. The router scales it, so the op format is unchanged.

One invariant was in the way. Each replica drops a cancelled sum at its own time, which is safe because every later increment is at least 1 at a time after the horizon,
and so sets the same precision as the dropped sum. An old `at` breaks that, and replicas could keep different digits. The op therefore also adds and subtracts 1 at the time
of its `op_id` where its amount alone would set a lower precision. Never dropping cancelled sums would have kept a record of each expired entity for good.

## Cost

About 22 bytes in such an op. An amount below 2^-54 counts as 0.

## Test

`TestDatedIncrementsCountFromTheirTimeAtThePrecisionOfTheirOpID` in `server/request`, and `TestUnlikeWithdrawsWhatIsLeftOfItsLike` in `server`.
