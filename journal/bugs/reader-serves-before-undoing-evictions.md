# A reader serves before it has undone its evictions

## Found by

An independent tester (a model).

## Symptom

A reader missed a rise of `max_age`. For 5.5 s after the heal, its answers lacked most hits and were not degraded.

## Cause

It accepted proofs once its store showed the new catalog, which precedes the indexing of the evicted entities.

## Fix

It waits for the metadata cache, which publishes the catalog after that work.

## Cost

The reader stays out of service meanwhile.

## Test

`TestReaderWaitsUntilItsStoreHasAdoptedTheCatalog`.
