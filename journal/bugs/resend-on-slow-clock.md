# A copy on a slower clock moved an acknowledged op back

## Found by

An independent tester (a model).

## Symptom

A region's clock was 500 ms slow. It received a copy of an acknowledged op, without the token, before the first copy had replicated. The op then lost to the write before it, and a counter `set` cancelled a later increment.

## Cause

An op takes effect at the lowest timestamp of its copies, and the later copy had the lowest.

## Fix

The origin delays the acknowledgement until every peer would issue a higher timestamp. It knows that from the peer's last timestamp, or from an estimate of its clock that stays usable in a split.
Raising the floor to `after` would be unsound, because a resend with a newer token would undo later writes.

## Cost

A write with an op that has an `op_id` and does more than increment can wait for as long as its timestamp is ahead of the slowest peer's clock. That is about 0 while clocks agree and no token is ahead.
The wait ends at 90% of the write's timeout, and an unreachable peer that would need longer is ignored. Such a peer can still stamp a copy lower.

## Test

`TestResendWithoutTokenKeepsOrder`, in which a token puts the first copy 500 ms ahead.
