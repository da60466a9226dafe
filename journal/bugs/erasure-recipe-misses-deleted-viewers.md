# The erasure recipe missed deleted viewers

## Found by

An independent tester (a model).

## Symptom

A restored viewer still had the erased id in its sets.

## Cause

The recipe searched an export, which omits deleted entities.

## Fix

It also pages through the viewers with `include_deleted`, and reads each deleted one. It uses `page_after`, because a cursor ends at 20,000 hits.

## Cost

One query for each 1,000 viewers, and one read for each deleted one.

## Test

`TestTranscripts` runs the recipe.
