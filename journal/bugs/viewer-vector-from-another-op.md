# A query used a viewer's sets from before an op, and its vector from after it

## Symptom

One op changed a viewer's `blocked` and its vector. A page with `similarity.to_viewer` was scored by the new vector and filtered by the old block list.
The [check of the promises](../promises-0.4.0.md) saw it in 2 of about 1,500 such pages, on a busy machine. An op is promised to be atomic.

## Cause

A lookup read the sets from the list cache, which needs no shard mutex, and then waited for that mutex to read the vector. Any batch that was being applied meanwhile came between the two reads.

## Fix

A lookup with a vector reads the cache and the vector while it holds the mutex once. After a cache miss it copies the vector when the scan of the sets begins.
Reading the vector before and after the sets, until both agree, was the other option. It might never end for a viewer whose lists are too large for the cache.

## Test

`TestViewerListsAndVectorAreOfOneInstant` reads a viewer while 4,000 ops alternate both fields. It failed in each of three runs without the fix.
