# Current replicas lack a write that a removed pair acknowledged

## Found by

The manual stated it as a limit, and an independent tester (a model) reproduced it.

## Symptom

Two replaced storage nodes and a router start from disk images that predate the move, and reach only each other. They acknowledge a write. Until the heal, other answers lack it and are not marked degraded.

## Cause

`hasReachablePair` uses the old shard map, whose pair no freshness proof of the current members consults.

## Fix

Open. A restarted pair could confirm its map with a voter first, but a cut-off region could then not restart and write. The handoff after the heal delivers the write.

## Cost

None.

## Test

`TestKnownIssueCurrentReplicaLacksWriteOfRemovedPair`, which also checks that the write arrives after the heal.
