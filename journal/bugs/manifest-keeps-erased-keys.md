# Pebble's manifest kept the ids of a deleted collection

## Symptom

Five minutes after a collection was deleted, some of its entity ids were still in a `MANIFEST` file.

## Cause

The manifest logs the first and last key of every table that was ever added, and Pebble replaced it only at 128 MiB or at a restart.
It also keeps the previous one. Keys hold entity ids, and those of the archive hold set elements.

## Fix

An erasure ends with a new manifest, and the store removes the earlier ones. Pebble has no call for that, so the size limit is 1 byte, with which it starts
a new manifest once the changes outnumber the tables. The erasure adds and removes empty tables until that happens. Reopening the database would have stopped reads.

Frequent replacement made `TestPowerLossAtEveryWrite` fail at write 269: the marker that names the new manifest survived, and the manifest did not.
Pebble syncs the directory only after it has created both, so each start had that risk too. The store now syncs after each.

## Cost

An erasure takes up to one tiny compaction for every two tables.

## Test

`TestErasureRemovesIDsFromTheManifest` in `engine/store`, and `TestKeysOfErasedEntitiesLeaveEveryFile` in `server`.
