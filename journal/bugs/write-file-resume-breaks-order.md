# A corrected op undid the later ops of its file

## Found by

An independent tester (a model).

## Symptom

After a correction of an op that the failed run had applied, the resumed run left that op's value instead of the file's last, and cancelled increments.

## Cause

The changed op got a new id, and so a position after the unchanged ones.

## Fix

`resume/order.go` compares positions for each value. A later assignment gets a new id too. A later increment cannot, so the run is refused before it sends anything.

## Cost

Such a correction must be appended to the file.

## Test

`TestRunsOfOneSource` in `internal/cli/resume`.
