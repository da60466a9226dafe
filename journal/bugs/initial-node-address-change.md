# A node of the first topology could not change its address

## Found by

An independent tester (a model).

## Symptom

`feeddb server` refused the new address, and `feeddb init` asked for a new id, although the runbook describes the change.

## Cause

Both compared the node's whole entry with the initial topology.

## Fix

They compare only the region and the roles. `feeddb init` writes a changed machine, address and URL into the settings of a node whose directory was deleted, and otherwise says to delete it.

## Cost

A mistyped address of an initial node is no longer refused at its start.

## Test

`TestInitialNodeCanChangeItsAddress`.
