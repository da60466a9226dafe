# Current replicas lack a write that a removed pair acknowledged

## Found by

The manual stated it as a limit, and an independent tester (a model) reproduced it.

## Symptom

Two replaced storage nodes and a router start from disk images that predate the move, and reach only each other. They acknowledge a write. Until the heal, other answers lack it and are not marked degraded.

## Cause

`hasReachablePair` uses the old shard map, whose pair no freshness proof of the current members consults.

## Fix

Partial. The content of an old directory cannot show its age, but a restored file was created after it was last modified. A copy that resets modification times changes that of a marker file. A storage node that starts from such a `meta/state` refuses writes until
a node with an original directory, a majority of the storage nodes, or the operator confirms its map. A plain restart needs no confirmation.

It stays open for block-level images, for copies with file times on a file system that keeps no true creation time, and for a partner that missed the move on its original disk.
For images no fix exists: every input of the pair equals that of a region that restarts in a split, which must take writes, and the others cannot tell the pair from dead nodes.

A reply that waited for peers' clocks could also acknowledge an op after its replica had learned of its removal. Its outcome is now unknown (`TestDrainedPairKeepsWhatItCannotMerge`).

Rejected: a limit on downtime, which would stop a cut-off region after a long power failure, and start counters that partners compare, which miss images that were taken together.

## Cost

A restored node takes writes one poll later. A cut-off region whose storage nodes are all restored takes none until the heal or `trust-disk`.

## Test

`TestNodeWithAnUnconfirmedCopyOfTheMapRefusesWrites`, `TestCopyStaysUnconfirmedAcrossRestarts`, `TestCopyWithNewModificationTimesIsUnconfirmed`, `TestCopyIsConfirmedByAMajorityOrByTrustDisk` and `TestOneStorageNodeConfirmsACopyUnlessItIsRestoredToo`.
`TestKnownIssueCurrentReplicaLacksWriteOfRemovedPair` shows the case of images, and checks that the write arrives after the heal.
