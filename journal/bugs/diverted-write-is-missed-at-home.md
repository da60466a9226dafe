# A query misses an immediate write that its router sent to another region

## Found by

A tester, whose client queried both routers of a region after each `immediate` write, under faults.

## Symptom

With `feeddb local disk a-storage-3 --sync-delay 400ms` and 8 storage nodes a region, 58 of 434 queries lacked the write that the same router had just acknowledged.
That is about all writes to the node's shards. The answers came from `a-storage-3` and were not degraded, and `max_lag_ms` covered the write.
The manual said that only a query that reads from another region can miss such a write.

## Cause

Routers choose the replica of a write and that of a read separately. Writes avoid a node with slow commits, and reads do not.
A write's origin waits only for the top tiers of its own region. 0.3.0 has the same design.

## Fix

After another region has acknowledged an `immediate` op, the router sends a fence to the replica at home. [write-fences.md](../write-fences.md) has the design and the options.

## Cost

Such a write takes a further round trip, or two commits of the slow disk. A node that was paused for over 750 ms is stale for up to a second afterwards.

## Test

`feeddb bench --scenario slow-disk` now has the gate `own_writes`. With 2 nodes a region, 21 of 202 single writes were absent from the next feed before, and 0 of 205 afterwards.
`TestRoutedSeeds` checks at every step that a region's replica has its router's `immediate` writes or is stale, and catches five planted bugs that way.
