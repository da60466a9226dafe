# Concurrent large answers exceed the memory limit

## Found by

An independent tester (a model).

## Symptom

32 answers of 30 MB took a router and a storage node to over 1,100 MiB each, at a limit of 768 MiB. None was refused.

## Cause

Only the size of one answer is limited. A router holds each until its client has read it.

## Fix

Open. Answers need a budget like that of request bodies.

## Cost

None so far.

## Test

`TestKnownIssueLargeAnswersExceedTheMemoryLimit` measures the router only.
