# With two regions, a node on an older disk never serves

## Found by

An independent tester (a model).

## Symptom

A shard leaves a node and returns. The node is then restored from a copy of its disk from before those moves, and does not serve the shard until its disk is erased.

## Cause

The old replica has another join epoch, so it must finish a handoff before it is created again. `advanceHandoff` needs two full replicas to accept it. One of the two is the node itself, which refuses while its replica is dropping.

## Fix

A full replica whose node is an active full replica again needs only one holder, if every other call has failed. That also ends the wait in three regions of which one is down.

The first version still hung if the receiver had restarted, because it admitted a handoff only after catching up with another full replica. For such a sender, any other member now counts.

## Cost

Entries that only the old disk held are on one full replica until the node has caught up. The old disk already counts as the one disk that may be lost.

## Test

`TestDiskFromBeforeItsShardLeftAndReturnedServesAgain`.
