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

Open. The manual now states the case. Reading such a node's shards from the write's origin would close it for one router, but the region's other routers
decide by their own measurements, and every feed would then wait for a remote round trip.

## Cost

None so far.

## Test

None. `feeddb verify` checks `read_your_writes` only while there is no fault.
