# A correction that respelled numbers counted a file twice

## Found by

An independent tester (a model).

## Symptom

After a tool had rewritten `1.0` as `1`, the rerun shared no op with the failed run.

## Cause

Ops were matched by their raw text.

## Fix

They are matched with canonical numbers. The run asks for `--unfinished`, because the spelling in a `json` field is part of an op's identity.

## Cost

A second hash of each op.

## Test

`TestRunsOfOneSource`.
