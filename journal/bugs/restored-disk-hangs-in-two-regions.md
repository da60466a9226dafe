# With two regions, a node on an older disk never serves

## Found by

An independent tester (a model).

## Symptom

A shard leaves a node and returns. The node is then restored from a copy of its disk from before those moves, and does not serve the shard until its disk is erased.

## Cause

The old replica has another join epoch, so it must finish a handoff before it is created again. `advanceHandoff` needs two full replicas to accept it. One of the two is the node itself, which refuses while its replica is dropping.

## Fix

Open. Two untested ideas are to accept a log replica as the second receiver, and to create the new replica while the old log is kept for the handoff.

## Cost

None.

## Test

`TestKnownIssueRestoredDiskNeverServesInTwoRegions`, which also checks that a copy from after the moves recovers.
