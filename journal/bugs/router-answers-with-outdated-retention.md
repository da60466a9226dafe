# A router answers by an outdated retention

## Found by

An independent tester (a model).

## Symptom

Just after a heal, a router that had missed a rise of `max_age` omitted hits and did not mark the answer.

## Cause

The cutoff came from the catalog of the router, and the coverage only from the storage nodes.

## Fix

From op format 3, a reply carries the time of the last change of retention. A router that lacks that change fetches it, and marks the shards stale once the change is over 1 s old.

## Cost

Eight bytes in each reply for a collection with retention.

## Test

`TestReplyToAnOutdatedCutoffIsStale`.
