# `immediate` writes fail while a node loads its store

## Found by

Reading the rules for witnesses, and then restarting a node whose fsyncs take 1 s. For the 14 s of its start, each `immediate` write to its shards waited 5 s and ended with `outcome_unknown`.
No release had this bug. A large node loads for minutes, and an earlier run had shown [writes that waited for one](../whole-dense-node.md#result), without a cause.

## Cause

A node answers pings from its first moment, but refuses fences until its store is open. The router took the partner whose ping was answered for a witness.
With a witness, a refusal does not end a fence, so the router repeated it until the batch was too old. The simulation starts a process in one step, and so could not show it.

## Fix

Partners send a probe of its own method, whose handler is registered with that of fences. A loading node serves nobody and needs a new proof, so it counts as down.

## Test

`TestImmediateWriteDoesNotWaitForALoadingNode`.
