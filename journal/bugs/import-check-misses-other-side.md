# In a split, the import's counter check misses the other side

## Found by

The manual stated it as a limit.

## Symptom

An import without `--counters` changes the initial value of a counter that has increments only on the other side of a split, and reports success.

## Cause

`/v1/increments` answers from the replicas that it reaches, and its response does not say whether they are stale.

## Fix

Each lookup is followed by a query of its ids. If a shard is stale, a row that changes a counter of a visible entity waits for up to 30 s, and then stops the import and names `--counters`.

Increments are still missed for an entity that this side does not show, and in the first 5 s of a split. Stopping for unknown entities was rejected, because no new entity could then be imported in a split.

## Cost

One query for each batch. In a split, changing a counter needs `--counters`.

## Test

`TestCounterCheckStopsOnBothSidesOfASplit`. Open: `TestKnownIssueCounterCheckMissesIncrementsAcrossASplit`.
