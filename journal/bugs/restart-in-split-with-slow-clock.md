# A restart in a split with a slow clock loses a write

## Found by

An independent tester (a model).

## Symptom

At the heal, a write lost to one that was 12 s older.

## Cause

The restarted node heard one peer and took the slower of the two raw clocks, although that peer knew the time of the cluster.

## Fix

Messages also carry the estimate and its level. A starting node copies a confirmed peer.

## Cost

If both machines of a cut-off region restart and their clocks differ by over 2 s, the region takes no writes. Nothing shows which one is right: a clock that stood still during the outage looks like a short outage.

## Test

`TestStartingNodeCopiesAConfirmedPeer` and `TestTwoClocksThatDifferDateNoOp`.
