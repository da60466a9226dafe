# A count from another region named no shard

## Symptom

An exact count lacked an `immediate` write of its region, and the answer had no `remote_shards`. The [check of the promises](../promises-0.4.0.md) saw three such counts, under pauses and after a restart, and none among 57,709 after the fix.

## Cause

A count is a read of its own. When the top tier had proven the page, only the count went around a slow node, and its remote shards were dropped.

## Fix

The answer's `remote_shards` includes those of the count. That does not degrade it.

## Test

`TestCountFromAnotherRegionNamesRemoteShards` stalls one node's query calls on real processes, and failed without the fix.
