# A URL was taken for a local path

## Found by

An independent tester (a model), on real processes.

## Symptom

`feeddb backup s3://bucket/monday` reported success, and `--verify-only` passed. The files were in a local directory named `s3:`.

## Cause

A URL is a valid relative path. `init --output`, `--data-dir`, `--dir` and others created such directories too.

## Fix

One check before every command refuses a URL in each flag or argument that the help calls a file, directory or path, so a new flag is covered without a list. A configuration file's paths and `FEEDDB_CA_FILE` get the same check.

## Cost

A relative path whose first component ends in a colon needs `./` in front.

## Test

`TestURLIsRefusedAsALocalPath`, `TestEveryPathFlagHasAPathPlaceholder`.
