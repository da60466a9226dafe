# A first import of counters stops while a region is down (open)

## Found by

An independent tester (a model).

## Symptom

With one region shut down, importing a counter column into an empty collection waited 30 s and failed. 0.2.0 imported it.

## Cause

[The counter check](import-check-misses-other-side.md) needs current shards.

## Fix

The import now stops at once if the region was unreachable before it began. It still waits 30 s for a later outage.

It cannot go on: a region that is down looks like one that is cut off, where the same entity may have been created and incremented. Exempting unknown entities was tried, and missed those increments.

## Cost

The import needs `--counters`, even if the region would have returned within 30 s.

## Test

`TestCounterCheckWaitsOnlyForAnOutageThatBeganDuringTheImport` and `TestKnownIssueFirstImportOfCountersStopsWithoutARegion`.
