# In a split, the import's counter check misses the other side

## Found by

The manual stated it as a limit.

## Symptom

An import without `--counters` changes the initial value of a counter that has increments only on the other side of a split, and reports success.

## Cause

`/v1/increments` answers from the replicas that it reaches, and its response does not say whether they are stale.

## Fix

Each lookup follows a query of its ids, which must be complete, with a `max_lag_ms` that covers the import's start. Otherwise a row that changes a counter waits for up to 30 s, and then stops the import and names `--counters`.

A first version exempted unknown entities and relied on the stale flag, which misses the first 5 s of a split.

A tester then showed that the lookup can reach another replica than the query, as behind a slow disk, so a counter read 200 for 150.
From op format 3, the lookup reports its own lag, and when stale also the values of the unincremented counters. `--counters total` waits for it too, unless a region is unreachable.
Only during an upgrade does the query still decide.

Another tester (a model) found that `--counters total` then stopped for a shard that stayed stale with no region down. It now continues after the 30 s, as it does at once in a split.

## Cost

One query for each batch, and a wait for the next freshness proof at the start. In a split, importing counters needs `--counters`, also for new entities. Storage nodes return every counter of the requested entities.

## Test

`TestCounterCheckStopsOnBothSidesOfASplit`, `TestCounterCheckUsesTheLagOfTheLookup` and `TestCounterCheckRequiresAnAnswerThatCoversTheStartOfTheImport`.
`TestKnownIssueCounterCheckTrustsAStaleLookupInOpFormat2` shows the case of an upgrade, against a mock server.

## Since 0.4.0

The open case needed a cluster with a node of 0.2.0. The [minimum version](../minimum-version.md) removed that cause, and the test for it.
