# A row with only counters made its entity visible

## Found by

An independent tester (a model).

## Symptom

With `--counters total`, an id that only the old store had appeared in feeds.

## Cause

The importer sent a counter `set`, which makes an entity visible.

## Fix

For such a row it looks up the increments, and sends the difference as `initial`.
`expired_rows` still follows `max_age` alone, so it is too low after that was raised: no response has the real cutoff.

## Cost

One lookup for each batch of such rows.

## Test

`TestCellsWithTwoReadingsFollowTheFlagOrTheColumn`.
Open: `TestKnownIssueExpiredRowsIgnoresTheStoredState`.
