# Import refused dates that have one reading

## Found by

An independent tester (a model), on real processes.

## Symptom

`Tue Jul 06 16:04:47 +0000 2021` and `25-Sep-21` were refused.

## Cause

Timestamps were matched against 175 layouts, which covered one order of their parts.

## Fix

The parser cuts out the clock, the offset and the words wherever they are, and reads the rest as a date. It checks a weekday, and refuses an abbreviation that several zones share unless `--time-zone` uses it.

## Cost

`21-Sep-25` is read with the day first unless `--date-order` says otherwise.

## Test

`TestTimestampSpellings`, `FuzzParseTimestamp`.
