# A drained node's old register wins only where a cleared entity was dropped (open)

## Found by
A developer (a model), by reading. It has not been shown on running processes.

## Symptom
Replicas of a collection with retention differ in one entity, until that field is written again.

## Cause
A node that was drained while unreachable returns after the retry window with a register write that no member has. The salvage merges it under its old timestamp.
It loses to the clearing op on a replica that still has the cleared record, and wins on one that has dropped it.

## Fix
None yet, and none was tried. Such ops should go to `unmerged/` if their collection has retention, but the receiver of a handoff does not know the catalog.

## Cost
None.

## Test
`TestKnownIssueDrainedRegisterMeetsDroppedEntity`, which is expected to fail.
