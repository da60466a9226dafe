# A router with a full disk kept its old schema

## Found by

An independent tester (a model).

## Symptom

After a collection was deleted and created again, a router whose file writes failed encoded every write for the deleted collection, and its feeds were blank. It stayed ready.

## Cause

The metadata cache published a state only after saving it.

## Fix

A node without the storage role publishes the state from memory, and tries to save it again after each poll. A storage node cannot do so, because it reports the map as stored,
but its router role follows the unsaved state too.
Making the router unready was rejected: disks that fill together would stop all routers at the next change.

## Cost

A router that restarts before the state is saved starts from an older one, as it does after any downtime.

## Test

`TestCachePublishesUnsavedStateOnlyIfSavingIsOptional`.
