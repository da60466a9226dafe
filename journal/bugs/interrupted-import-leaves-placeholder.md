# An interrupted import left random elements in sets

## Found by

An independent tester (a model).

## Symptom

After Ctrl-C and a complete rerun, some viewers had a UUID in `blocked`.

## Cause

A row with only `@visible` added a random element and removed it in a second op, which could fall into the next batch.

## Fix

Both ops go in one request, through `Writer.AddGroupFunc`, and the element is constant, so a rerun removes a leftover. A single op would have needed a new op format.

## Cost

None.

## Test

`TestPlaceholderIsConstantAndRemovedByTheSameRequest`.
