# The only initial voter founded a second cluster

## Found by

An independent tester (a model).

## Symptom

The topology named one voter, and the cluster had grown to three. That node started on an empty disk while the others were unreachable, and accepted a schema change that was lost after the heal.

## Cause

A voter forms a group once all initial voters have answered that they are empty, and it was the only one. Likewise, a voter whose disk was rolled back to a group of one awaited nobody.

## Fix

A voter that knows of no other first polls the nodes that can have become voters, and a majority of the storage nodes. It installs their states, and then awaits the voters that those list.
The first version asked the majority only on an empty disk, and a second tester (a model) forked the schema with a restored one (`TestSoleVoterWithARecordWaitsForAMajorityOfStorageNodes`).
A majority can have missed the change too, so a voter whose record is absent or a copy now awaits all storage nodes (`TestSoleVoterWithoutItsRecordWaitsForAllStorageNodes`).
All of them can have missed it, so a sole voter adds voters only once every storage node has saved the map that lists them (`TestSoleVoterAddsVotersOnlyOnceAllStorageNodesKnowThem`).
Refusing a topology with one voter was rejected, because such clusters exist.

## Cost

A new cluster with one voter starts only once those nodes run. After a restart, a sole voter needs them too, or `trust-disk`.
It stays the only voter while a storage node is down.

A fork remains possible if every node that it asks has an old disk too, was removed while it was down, or missed the voter's drain. It asks all storage nodes that it knows, or a majority after a block-level rollback.
No rule can prevent that: the voter and all those nodes have the same files and messages as in a cluster whose voters never changed.
Requiring `trust-disk` whenever a sole voter lacks its record was rejected, because one lost disk would then stop schema changes and rebuilds. So was holding back a drain while a node is down.

## Test

`TestSoleFounderWaitsForTheNodesThatMayHaveBecomeVoters` and `TestVoterRolledBackToAGroupOfOneAwaitsItsSeeds`.
`TestKnownIssueSoleVoterTrustsStaleWitnesses` shows the open case.
