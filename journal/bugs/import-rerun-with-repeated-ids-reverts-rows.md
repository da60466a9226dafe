# Importing a file with repeated ids again stopped halfway

## Found by

An independent tester (a model).

## Symptom

After one increment, the rerun of concatenated exports stopped at the same row each time, and left earlier entities at their older rows.

## Cause

The counter check compared a value that a later row supersedes.

## Fix

At a conflict, the importer reads the rest of the file and checks the last value of each counter. The rows wait in a temporary file, after a first version stopped at 256 MiB of memory.
Going on and reporting at the end was rejected, because the import must stop before it writes a conflicting batch.

## Cost

Only after a conflict: that file, memory for each counter with increments, a second lookup of each batch, and a later stop.

## Test

`TestSupersededCounterValueIsNoConflict` and `TestSupersededCounterValueIsNoConflictInALargeFile`.
