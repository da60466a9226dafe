# One deeply nested value failed a Writer's whole batch

## Found by

An independent tester (a model).

## Symptom

An import refused hundreds of valid rows for one row's nesting depth.

## Cause

A router refuses such a body before it reads single ops, so the client failed all of them.

## Fix

The client checks the depth of each op when it encodes it.

## Cost

Two scans of each encoded op.

## Test

`TestWriterRefusesADeeplyNestedOpAlone`.
