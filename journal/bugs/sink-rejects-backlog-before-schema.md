# The Kafka sink rejected a backlog that only lacked its schema

## Found by

An independent tester (a model), on real processes.

## Symptom

A sink that was started 7 s before the first schema moved all 100 valid messages to the topic of rejected messages. A message that was over 5 s old was rejected at its first attempt, even if its schema change was on its way to the router.

## Cause

The grace period was measured only from the message's timestamp.

## Fix

The sink waits while the cluster has no collection. Once a minute, old messages get a grace period of 5 s too.

## Cost

A backlog of messages with unknown fields stops its process for 5 s a minute. A router that is cut off from a schema change for longer still makes the sink reject messages: waiting for the heal would let one invalid message stop a region for a whole split.

## Test

`TestBacklogWaitsForTheSchema`.
