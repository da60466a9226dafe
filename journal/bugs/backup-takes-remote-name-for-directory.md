# A backup took the name of a remote location for a directory

## Found by

An independent tester (a model), on real processes.

## Symptom

`feeddb backup` with `-`, an unexpanded `~/x`, `127.0.0.1:9000/bucket` or `host:monday` succeeded, and wrote a local directory of that name. With an empty argument it failed, and left shards in the working directory.

## Cause

Only a URL with a scheme was refused.

## Fix

`backup` and `restore` refuse these forms.

## Cost

A directory with such a name needs `./` before it.

## Test

`TestLocationThatIsMeantAsNoDirectoryIsRefused`.
