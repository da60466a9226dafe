# A reader answered without a fenced write

## Symptom

A query lacked an `immediate` write that its region had acknowledged, although it read the shard in that region and named nothing stale.
It needed a reader, and a source that had a slow disk, was shutting down, or had stopped after a disk failure.

## Causes

A [fence](../../docs/internals/replication.md#fences) may end without the write if the replica has stopped counting as current. Readers did not follow that in two cases.

1. After 1.2 s a source makes the shard stale by reporting an older proof. A reader kept the newest proof that it had ever received, and so stayed current for up to 5 s.
2. A node that had stopped ended every fence at once, because it serves nothing. Its readers serve for 750 ms longer. This happened at every graceful restart.

The simulation has no readers, and `feeddb verify` checks `read_your_writes` only while no fault is in force.

## Fix

A reader adopts every proof that is stale. A stopped node that has readers answers fences only 750 ms after its stop.

## Tests

`TestReaderIsStaleWhileItsSourceIs` in `follower`, and `TestStoppedNodeEndsAFenceOnlyAfterItsReadersLease` in `storagenode`.

On real processes, ten writers each queried their entities after each acknowledgement. These are the entities that a reader returned without the write:

| Fault of the source | Before | After |
|---|---|---|
| 2 s for each fsync | 72 | 0 |
| SIGTERM | 54 | 0 |
| Full disk | 66 | 0 |
| Failing fsync | 29 | 0 |
