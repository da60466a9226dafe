# An interrupted clearing left part of a set

## Found by

An independent tester (a model).

## Symptom

The clearing replica was killed, and the entity was renewed. It had lost its other fields, but kept an arbitrary part of its set.

## Cause

Registers and each 64 KiB of a set were cleared by separate ops.

## Fix

One op clears the whole entity. Sets of over 16 MiB still take several, because a message must hold a whole op; that case is open. Untried: a new change kind that removes all elements up to a timestamp.

## Cost

A clearing op can be as large as a client's largest op.

## Test

`TestEntityIsClearedByOneOp`, and `TestKnownIssueClearingOfHugeSetsIsNotAtomic` for the open case.
