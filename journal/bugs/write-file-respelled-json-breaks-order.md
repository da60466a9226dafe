# A rerun with a respelled JSON number undid later ops

## Found by

An independent tester (a model).

## Symptom

A tool that corrected a file printed `1.0` as `1` in a `json` field. The rerun applied that op last, cancelled 4,998 increments, and exited with 0.

## Cause

The command matched the op by its canonical form and expected it to keep its position. The op's identity in the cluster includes the spelling.

## Fix

A respelled op without an increment is a changed op, so the check of the file's order covers it.

## Cost

The rerun stops if such an op sets a counter that later ops increment.

## Test

`TestRunsOfOneSource`.
