# Changed files were matched wrongly with a failed run

## Found by

An independent tester (a model).

## Symptom

A file from which the acknowledged lines had been removed was resumed, so 5,000 equal increments counted nothing. An assignment that was changed for the second run and
changed back for the third had no effect. After another pipeline's `--unfinished discard`, `--unfinished resume` was ignored.
With a record of version 1, which lacks the ops that have their own id, such an op counted as new, and a later `set` was applied again.

## Cause

Increments were compared as a multiset. The check of the order saw only the input's ops. A discarded record matched only identical input.

## Fix

The command stops if the saved increments are in another order or have fewer copies. An assignment that a removed op may have overwritten gets a new id. An explicit `resume` always applies.
A file at the same path that starts with the saved increments and has at least as many copies is still a rerun: it equals the failed file with appended ops.

## Cost

A failed file that was sorted needs `--unfinished resume`.

## Test

`TestRunsOfOneSource` and `TestRecordOfVersion1KeepsASetAfterAnOpWithItsOwnID`.
