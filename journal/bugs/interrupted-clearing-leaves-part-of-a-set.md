# An interrupted clearing left part of a set

## Found by

An independent tester (a model).

## Symptom

The clearing replica was killed, and the entity was renewed. It had lost its other fields, but kept an arbitrary part of its set.

## Cause

Registers and each 64 KiB of a set were cleared by separate ops.

## Fix

One op clears the whole entity. For each set it has a *set tombstone*, which acts as a remove of every string at the op's stamp.
The tombstone stays in the set until the horizon has passed it, because a replica that catches up can apply it before the adds that it covers.

A first fix listed all elements in one op. Sets of over 16 MiB still took several, and a large op [stalled other writes](clearing-large-set-stalls-writes.md).

## Cost

A new flag in op and store format 3. Until the next sweep, each merge of a cleared set takes a second pass, and a miss of the list cache reads the set instead of its hashed set.

## Test

`TestEntityIsClearedByOneSmallOp`, `TestSetTombstoneEqualsARemoveOfEveryElementInAnyMergeOrder` and `TestSetTombstoneAppliesToCachedListsHashedSetsAndLateAdds`.
