# A row with only counters made its entity visible

## Found by

An independent tester (a model).

## Symptom

With `--counters total`, an id that only the old store had appeared in feeds.

## Cause

The importer sent a counter `set`, which makes an entity visible.

## Fix

For such a row it looks up the increments, and sends the difference as `initial`.
`expired_rows` followed the row and `max_age` alone. It now uses the cutoff that `/v1/increments` reports, and queries the entities of rows without the time column.
Such a row counts as expired if that query fails or lacks its shard.

## Cost

One lookup for each batch of such rows, and one query for each 1,000 rows without the time column.

## Test

`TestCellsWithTwoReadingsFollowTheFlagOrTheColumn` and `TestImportConsidersTheStoredState`.
