# `safe-to-stop` approved a stop that ended all writes

## Found by

An independent tester (a model).

## Symptom

In a cluster of two machines, either was safe to stop. Afterwards every write and schema change got 503.

## Cause

The check asked whether the other replicas and voters were well, but not whether they sufficed.

## Fix

It requires an acknowledging pair for each shard, and a quorum, without the node.

## Cost

The runbook's restart loop stops at such a node, and the operator restarts it without the check.

## Test

`TestCheckStopRequiresAPairAndAQuorumWithoutTheNode`.
