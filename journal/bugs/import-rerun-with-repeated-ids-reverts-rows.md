# Importing a file with repeated ids again stopped halfway

## Found by

An independent tester (a model).

## Symptom

After one increment, the rerun of concatenated exports stopped at the same row each time, and left earlier entities at their older rows.

## Cause

The counter check compared a value that a later row supersedes.

## Fix

At a conflict, the importer reads the rest of the file and checks the last value of each counter. It still stops if over 256 MiB of rows follow.
Going on and reporting at the end was rejected, because the import must stop before it writes a conflicting batch.

## Cost

That memory, and a later stop, only after a conflict.

## Test

`TestSupersededCounterValueIsNoConflict`. Open: `TestKnownIssueSupersededCounterStopsALargeImport`.
