# A restart in a split with a slow clock loses a write

## Found by

An independent tester (a model).

## Symptom

At the heal, a write lost to one that was 12 s older.

## Cause

The restarted node heard one peer and took the slower of the two raw clocks, although that peer knew the time of the cluster.

## Fix

Messages also carry the estimate and its level. A starting node copies a confirmed peer. If both machines restart, their saved time breaks the tie. Refusing writes in a tie was tried first, and failed the availability check of the simulation.

## Cost

Each storage node writes a small file every 10 s. One case stays open: a clock that stood still during the outage looks like a short outage, and wins the tie.

## Test

`TestStartingNodeCopiesAConfirmedPeer`, `TestLowerBoundBreaksATieOfTwoClocks` and `TestTwoClocksThatDifferDateNoOp`. `TestKnownIssueClockThatStoppedDuringDowntimeWinsATie` shows the open case.
