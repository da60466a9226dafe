# No node could join after all initial nodes were replaced

## Found by

An independent tester (a model).

## Symptom

`node add` said that a running new node was not in contact with the leader, and a member on an empty disk never recovered.

## Cause

A node without metadata knew only the initial topology, and could not call back a node that it did not know.

## Fix

`feeddb init` gives a later node the current topology file as `seeds`. The leader polls members that do not poll it, and a node fetches a newer state from the address in such a poll.

## Cost

One poll for each silent member every 0.5 to 2 s. Versions 0.1.0 and 0.2.0 refuse a `feeddb.yaml` with the key `seeds`.

## Test

`TestEmptyNodesFindAClusterWithoutItsInitialNodes` and `TestLaterNodeHasTheCurrentNodesAsSeeds`.
