# `node replace OLD ""` drained the node

## Found by

An independent tester of the operator's tools (a model).

## Symptom

With an unset shell variable, the region lost a node and the command exited with 0.

## Cause

An empty successor means a plain drain in the request.

## Fix

The command refuses an empty node id.

## Cost

None.

## Test

`TestReplacementNeedsASuccessor` in `internal/cli`.
