# Three inputs that the clients misread

## Found by

An independent tester (a model).

## Symptom

- After another pipeline's `--unfinished discard`, a failed pipeline's rerun without its refused lines and without the flag counted twice.
- The Go client and `feeddb query` got 400 for a source with an empty text.
- Import refused a JSON array with a space after `[` and a surrogate escape.

## Cause

The discard covered every input with no more shared increments. The encoder omitted the empty text. Only a cell that started with `["` was parsed as JSON.

## Fix

An input with all of a record's increments and fewer ops asks for the flag. The client sends a space as the text. The space after `[` is skipped.

## Cost

In Go, a source with only a field is taken for a text source, so the error for a keyword field names `text`.

## Test

`TestRunsOfOneSource`, `TestEmptyTextOfASourceIsSent` and `TestJSONArrayMayStartWithASpace`.
