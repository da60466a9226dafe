# A counter `set` keeps an increment that precedes its token

## Found by

An independent tester (a model).

## Symptom

One region acknowledges an increment of 5. A `set` to 0 with its token reaches another region before the increment does. The counter reads 5 for good. No fault is needed.

## Cause

`resolveCounterSets` subtracts only the increments that the origin has applied. `after` raises the timestamp, but waits for no entry.

## Fix

Unless its freshness proof covers the token, the origin asks the other full replicas for their positions, applies up to those, and then computes the `set`.
It skips a replica that is silent for 800 ms, and does not wait while the shard is stale: both sides of a split must take writes, and neither has the other's increments.
The tester's second case, [an abandoned increment](abandoned-increment-has-no-expiry.md), has its own fix.

## Cost

A `set` with a token under about 5 s old takes one more round trip to the farthest replica. It is refused retryably after 1 s, or 400 ms without `Feeddb-Expires`.

## Test

`TestCounterSetCancelsIncrementThatPrecedesItsToken`.
