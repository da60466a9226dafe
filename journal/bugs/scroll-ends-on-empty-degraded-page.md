# Scrolling ended at an empty page that lacked shards

## Found by

An independent tester (a model).

## Symptom

The iteration ended as if complete, although the missing shards had further hits.

## Cause

Both clients took any empty page for the last.

## Fix

They go on, and end with `shard_missing` after three such pages in a row.

## Cost

A caller that allows degraded answers can now get that error.

## Test

`TestScrollPagesReportsMissingShardsAtItsEnd`, and its counterpart in `test_failures.py`.
