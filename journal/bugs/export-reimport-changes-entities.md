# Importing an export zeroed a newer counter

## Found by

An independent tester (a model).

## Symptom

A row with only `@visible` cancelled the increments of a counter that was added after the export. A field named `İd` made every exported row invalid.

## Cause

The op that makes an entity visible cleared every field. The export and the import folded `İ` differently.

## Fix

That op leaves counters out, and the export writes `@id` beside `İd`. In a collection without sets, it still clears the registers, of which the row has none.

## Cost

None.

## Test

`TestVisibilityOpsLeaveCountersUnchanged`.
