# A failover puts the first of two ops after the second

## Found by

Routed seed 530, once the simulation's nodes could refuse the last ops of a request.

## Symptom

A batch has two ops without an `op_id` on one entity. Their origin logs both, and reports `unknown`. The next origin takes the first op and refuses the second.
The first op's new copy then outranks the second op's only one.

## Fix

After an unknown outcome, an entity's ordered ops fail over only if there is one, or if all have an `op_id`. Before, they stayed only if some had one and some did not.

## Test

`TestOrderedOpsWithoutIDsStayAfterUnknownOutcome`, and the seed in `TestRegressionSeeds`.
