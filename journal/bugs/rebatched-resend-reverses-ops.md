# A resend in other batches reversed two acknowledged ops

## Found by

An independent tester (a model).

## Symptom

A cut-off node logged two writes of a field in one batch. They were resent elsewhere in two batches, and acknowledged. When the node returned, about 20 of 100 entities went back to the first value.

## Cause

A floor proved only that no copy was acknowledged before it, so it could exceed the timestamp of an unacknowledged copy. Each op then took effect at its floor, and floors do not follow the order of ops.

## Fix

A floor now precedes every copy. It rests on a proof of completeness: the origin has applied all that any full replica had stamped at some time. A node whose commit is over 1 s late says so in its messages, which then prove nothing.
The tester's proposal, to raise floors so that they follow the order, was not used.

## Cost

Floors are about 1 s older. They stop advancing while any full replica of the shard is unreachable or the shard has a former pair, until they are about 10 minutes before the `op_id`.
Replicas keep overwritten values for that much longer, and those of a set count towards its size. Messages have the new flag 128. Versions 0.1.0 and 0.2.0 never set it and compute the old floors, so the fix is complete only after an upgrade.

## Test

`TestRebatchedResendKeepsOrder`. Simulation seeds from 1,000,000,000 also resend ops with other batch boundaries.
