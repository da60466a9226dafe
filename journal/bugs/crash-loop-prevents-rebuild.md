# A node in a crash loop was never rebuilt

## Found by

An independent tester (a model).

## Symptom

A node with a failed disk was restarted every 2 s. After 90 s and 40 failed starts it was still active, with a rebuild timeout of 15 s.

## Cause

Each process polled the leader before it failed, and each poll restarted the timer.

## Fix

A poll names its process and the time since that opened its data. After three starts in a row that stay below a stable uptime, the planner counts the node as unreachable until one reaches it.
Counting only nodes with open data was rejected: it misses a process that fails at its first write, and condemns one long start.

## Cost

A node whose third start in a row takes longer than the rebuild timeout is rebuilt. A new leader counts from zero.

## Test

`TestNodeInCrashLoopIsDeadUntilItIsStable`. `TestLongStartIsNoFailure` guards the opposite case.
