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
Refusing a topology with one voter was rejected, because such clusters exist.

## Cost

A new cluster with one voter starts only once those nodes run. After a restart, a sole voter needs them too, or `trust-disk`. A fork remains possible if every node that it asks has also missed the change of voters: all storage nodes that it knows, or a majority after a block-level rollback.
Its inputs then equal those of a plain restart.

## Test

`TestSoleFounderWaitsForTheNodesThatMayHaveBecomeVoters` and `TestVoterRolledBackToAGroupOfOneAwaitsItsSeeds`.
`TestKnownIssueSoleVoterTrustsStaleWitnesses` shows the open case.
