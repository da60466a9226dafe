# The promise of a cut-off node hides that its disk has diverged

## Found by

A reviewer (a model), by reading. The simulation confirmed it.

## Symptom

A cut-off node logs an increment, which its client resends elsewhere, and stays cut off until the `op_id` has expired.
It runs on an empty disk for a minute, and then on the first one. The increment counts twice.

## Cause

A [diverged disk](restored-disk-repeats-increment.md) is recognized by a promise below the horizon. The cut-off node kept raising its promise,
which moves in steps of 10 minutes, so the horizon only came to equal it.

## Fix

A node raises its promise only once two full replicas hold the entries that it had when it chose the value.
Counting an equal promise as evidence was rejected: the two are equal after most plain restarts.

## Cost

While a shard's entries reach only one full replica, its members reclaim nothing for their other shards either. With two regions, one node that is down causes that until its rebuild.

## Test

`TestDiskOfACutOffNodeRepeatsNoIncrement`.
