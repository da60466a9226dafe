# A drained node's old register wins only where a cleared entity was dropped (open)

## Found by
A developer (a model), by reading. It has not been shown on running processes.

## Symptom
Replicas of a collection with retention differ in one entity, until that field is written again.

## Cause
A node that was drained while unreachable returns after the retry window with a register write that no member has. The salvage merges it under its old timestamp.
It loses to the clearing op on a replica that still has the cleared record, and wins on one that has dropped it.

## Fix

Open. Two fixes were rejected on paper. Sending all such ops of a collection with retention to `unmerged/` would also set aside acknowledged uploads and deletes of live entities, which merge correctly today.
Letting a cleared field lose to any op that arrives afterwards would make the result depend on the order of arrival.
Untried: the receiver of the handoff looks up each entity, and refuses only the ops of absent or cleared ones.

## Cost
None.

## Test
`TestKnownIssueDrainedRegisterMeetsDroppedEntity`, which is expected to fail.
