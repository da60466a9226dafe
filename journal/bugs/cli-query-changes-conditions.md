# `feeddb query` ran another query than it was given

## Found by

An independent tester (a model).

## Symptom

`views=1,000` matched 0 and 1. `^.5` became part of a keyword. In a file, `"sources": [null]` matched everything.

## Cause

The patterns knew few spellings, and the request type omits zero values.

## Fix

More spellings of a boost are read, and the other inputs are refused. `views=1,500` is still the list of 1 and 500.

## Cost

None.

## Test

`TestQueryIsNotChangedSilently`.
