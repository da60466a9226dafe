# A cut-off region refuses writes while a log replica is down

## Found by

The developers, who documented it as a limit.

## Symptom

A shard takes no writes, although two or more machines of the region run.

## Cause

A write needs two logs, and a shard has exactly two in a region.

## Fix

Open. [The limits of the guarantees](../limits-of-the-guarantees.md#avoidable-and-not-done) says what a third would cost.

## Cost

None so far.

## Test

`TestKnownIssueCutOffRegionNeedsItsLogReplica`.
