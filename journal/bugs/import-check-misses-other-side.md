# In a split, the import's counter check misses the other side

## Found by

The manual stated it as a limit.

## Symptom

An import without `--counters` changes the initial value of a counter that has increments only on the other side of a split, and reports success.

## Cause

`/v1/increments` answers from the replicas that it reaches, and its response does not say whether they are stale.

## Fix

Open. Import counters while all regions are connected.

## Cost

None.

## Test

`TestKnownIssueCounterCheckMissesIncrementsAcrossASplit`, which also checks that the import stops on the side that has the increment.
