# Clearing a large set stalled the node's writes

## Found by

An independent tester of the latest fixes (a model).

## Symptom

When an entity with 2.4 million set elements expired, a write of another entity took 1.2 to 1.5 s.

## Cause

A clearing op listed up to 16 MiB of elements. `SetClearingTimestamp` decoded them under the node's mutex, and later writes waited while each replica applied them.

## Fix

The op has one [set tombstone](interrupted-clearing-leaves-part-of-a-set.md) for each set, so its size no longer depends on the elements.

Only skipping the elements in `SetClearingTimestamp` was not enough: the slowest write still took 0.6 and 1.2 s in two runs, with three replicas on two busy cores.
Smaller ops were rejected, because a crash between two leaves a part of the set.

## Cost

That of the tombstone.

## Test

`TestEntityIsClearedByOneSmallOp`.
