# The creation of a cluster waited without saying for what

## Found by

An independent tester (a model). It was never released.

## Symptom

With the three voters of nine storage nodes running, which sufficed in 0.3.0, a leader was elected, and every node answered `waiting for the cluster's metadata` for ever. No log named the cause.

## Cause and fix

A leader [waits for most machines](../cluster-id.md) before it creates the cluster. It now logs that rule and the awaited nodes every 5 s.

## Test

`TestLeaderLogsTheMachinesThatTheCreationAwaits`.
