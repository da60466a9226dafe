# Import swapped columns, shifted cells and imported totals

## Found by

An independent tester (a model).

## Symptom

A second header in another order swapped values. `v1,Hello, world,` filled two columns. `Total,3,4` became an entity, and `1.200` in a decayed counter 1.2.

## Cause

Only an exact repetition counted as a header, any empty surplus cell was a trailing delimiter, a totals row needed an empty cell, and a decayed counter tried both readings.

## Fix

A different header stops the import. The other rows are refused.

## Cost

A file in which only some rows have a trailing delimiter loses those rows, with an error.

## Test

`TestTextIsReadAsWrittenOrRefused`.
