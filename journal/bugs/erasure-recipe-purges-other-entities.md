# The recipe for erasing an account purged other accounts' videos

## Found by

An independent tester (a model).

## Symptom

For the id `v1 remix`, the loop purged `v1` and `remix`, and never ended.

## Cause

It cut ids out of JSON with `grep`, and split them as shell words. `--filter` also splits an account's id at commas.

## Fix

The recipe builds the query and the ops with `jq`.

## Cost

The recipe needs `jq`.

## Test

`TestTranscripts/recipes.md`, in which the account has the video `v1 remix`.
