# Import misread lists

## Found by

An independent tester (a model).

## Symptom

`{AC|DC,rock}`, `{'90s,rockin'}`, `[101 102]`, `c(101, 205)` and `character(0)` were stored as wrong elements, with exit code 0.

## Cause

One grammar served all notations, and a cell that it did not match was split at the separator with its brackets.

## Fix

The importer records which notation a column uses, and reads PostgreSQL's by its own rules. A cell that still has two readings is refused, as is a notation that it does not read, such as `WrappedArray(a)`.

## Cost

Some cells that were guessed correctly now need `--list-separator`.

## Test

`TestListIsReadAsWrittenOrRefused`.
