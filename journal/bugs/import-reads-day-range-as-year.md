# Import read an hour or the end of a range as a year

## Found by

An independent tester (a model), on real processes.

## Symptom

`Sep 25 at 10` was stored as 2010, `Sep 20-25` as 2025 and `Sep 45 21` as 2045. A fraction of over nine digits, which 0.3.0 read, was refused. So were the default spellings of Go, SQL Server, Db2, .NET and a localized browser, and a zone like `Europe/Berlin`. A column of dates like `25/09/21` was proposed as a keyword.

## Cause

Any two numbers beside a month's name were a day and a year, whatever stood between them.

## Fix

The first three are refused, and the others are read. Dates with two-digit years are proposed as timestamps, and the import asks for `--date-order`.

## Cost

None measured.

## Test

`TestTimestampSpellings`, `TestProposedRankingUsesTheItemsOwnSignals`.
