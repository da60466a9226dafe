# A node stops because a salvage reads a deleted segment

## Found by

The replication simulation, with seed 1000019760.

## Symptom

A node with a slow disk stopped with `open log segment 7: file does not exist` during a handoff.

## Cause

The log was kept for the streams of a removed replica, but not for a read of them that had been planned. By the code, a stream can be relocated or dropped before that read runs.

## Fix

Truncation keeps the log from the start of every salvage or relocation that has not finished its read.

## Cost

A segment can stay for one more read. The case was not reproduced with real processes.

## Test

`TestRegressionSeeds`.
