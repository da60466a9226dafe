# `drain --force` gave up the disk of a running node

## Found by

An independent tester (a model), by reading the code.

## Symptom

With only the link between a storage node and the schema leader cut, a forced drain accepted the loss of that node's disk. `--force` is also needed to drain a healthy node from a region of two machines.

## Cause

One missed report decided that the node was down.

## Fix

Before it gives up a disk, the leader asks the other replicas whether they reach the node, and waits until the node's last poll has expired. It refuses the command if either shows that the node runs.

## Cost

A forced drain just after a node's death takes up to 5 s longer. A node in a crash loop must be stopped first.

## Test

`TestForcedDrainKeepsTheDiskOfARunningNode`.
