# A drained node's old register wins only where a cleared entity was dropped

## Found by
A developer (a model), by reading. It has not been shown on running processes.

## Symptom
Replicas of a collection with retention differ in one entity, until that field is written again.

## Cause
A node that was drained while unreachable returns after the retry window with a register write that no member has. The salvage merges it under its old timestamp.
It loses to the clearing op on a replica that still has the cleared record, and wins on one that has dropped it.

## Fix

Such ops go to `unmerged/` if their collection has retention. A purge still merges.
A lookup of the entity would not do: one that was cleared and renewed exists everywhere, but only some replicas have the clearing's stamps.

## Cost

The operator must resend such ops for live entities too.

## Test

`TestSalvageMergesNoRegisterThatAClearingMayCover`.
