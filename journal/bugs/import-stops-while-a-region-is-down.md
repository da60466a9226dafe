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

Take two histories that share a collection, and in which region c falls silent at the same time. In the first it has stopped. In the second it is cut off, and acknowledges +50 on `v1`, as it must.
The other regions receive the same messages in both, so an import of `v1,150` acts the same in both. In the second it must stop, because the counter would read 200 after the heal if 150 was a total.
Only the operator knows which history holds, and `--counters` says so.

## Cost

The import needs `--counters`, even if the region would have returned within 30 s.

## Test

`TestCounterCheckWaitsOnlyForAnOutageThatBeganDuringTheImport` and `TestKnownIssueFirstImportOfCountersStopsWithoutARegion`.
