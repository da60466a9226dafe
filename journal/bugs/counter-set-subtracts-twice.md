# A counter `set` subtracted increments twice, or was clamped

## Found by
Independent testers (models), and a reviewer (a model) for the cases with a drained node.

## Symptom
A `set` to 5 read -995 for good. After increments beyond int64, a `set` to 0 read 9223372036854775806.

## Cause
A `set` logs the value minus the increments that its origin has seen. That difference was wrong in five ways:

1. The identities and the sums were read at two instants, so an increment of the batch whose other copy arrived between them counted twice.
2. An increment of the batch was counted, and then refused as expired.
3. A concurrent clearing op subtracted the same increments.
4. A drained node's `set` or recent clearing op merged, although the increments that it had subtracted were cleared or unmerged.
5. The difference was clamped to int64.

## Fix
1. `ReadCounters` reads both under one hold of the shard's mutex, after any partly applied pack that has one of the identities.
2. The `set` and the entity's later ops are refused with the retryable `resend_required`.
3. A counter records what its last clearing subtracted, and a `set` records up to when it has seen clearings. A read adds the amount back if the winning `set` has not seen it.
   The record stays until the horizon passes the clearing op, and a horizon now waits until every active full replica has committed the entries below it.
4. From a sender for which reclamation has not waited, a clearing op is discarded and a `set` goes to `unmerged/`.
5. The `set` also stores the part beyond int64.

Fixes 3 and 5 start with op format 3. Making the cleared amount part of `initial` was rejected: a later `initial` would revive the old increments.
A replica that has committed a clearing op, but has not applied it a retry window later, could still log a `set` after a peer has dropped the record.

## Cost
25 bytes for each counter that was set. A cleared entity with increments keeps its id and 64 bytes a counter for one more retry window.
Stores and snapshots have format version 3, which 0.2.0 refuses. A drained node's `set` needs an operator even where it would have been right.

## Test
`TestCounterSetSubtractsEachIncrementOnce`, `TestSalvageMergesWhatNeedsNoReclaimedState`, `TestRecentClearingOpOfDrainedNodeIsNotMerged`.
