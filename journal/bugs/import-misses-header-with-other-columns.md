# Import took the header of a concatenated file for a row

## Found by

An independent tester (a model).

## Symptom

After `id,title`, the rows under `id,creator` were written to `title`, with exit code 0. Conversely, the row `ID,Title!` was skipped as a header.

## Cause

A header had to share most names with the first one, and names were compared without punctuation.

## Fix

The collection's fields count as names too. A row is also a header if its id is the id column's name and its other cells are spelled like names. Other punctuation makes it a row.

## Cost

A real row such as `id,indonesian` under `id,name` stops the import, until the id column has another name.

## Test

`TestTextIsReadAsWrittenOrRefused` and `TestRowThatResemblesTheHeaderIsImported`.
