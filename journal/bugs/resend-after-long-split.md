# A resend after a long split undid a later write

## Found by

An independent tester (a model).

## Symptom

An op had an `op_id` ahead of the cluster's time. It was resent to the other side of a split over a retry window after its acknowledgement, while that id was still accepted. It overwrote a later write in all regions.

## Cause

A floor is at least `reject_before`, which followed the clock during the split and passed the later write's timestamp.

## Fix

A node still refuses an `op_id` that is older than the retry window, but `reject_before` is now a separate value. Beyond the node's proofs of completeness, it trails that limit by about 10 minutes, the most that an `op_id` may be ahead.
A replica copies a peer's `reject_before` only until its first proof.

## Cost

While one shard of a node has no proof within the retry window, all of its shards reclaim up to about 10 minutes later.
A replica that starts or joins can still copy a higher `reject_before`, so the simulation checks this order only in runs without a restart or a change of the shard map.

## Test

`TestResendAfterLongSplitKeepsOrder`.
