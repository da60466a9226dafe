# `--url ""` selected the default cluster

## Found by

An independent tester (a model).

## Symptom

With an unset shell variable, a command went to the cluster in `$FEEDDB_URL`.

## Cause

The flag parser reads an empty string as an empty list.

## Fix

An empty `--url` is an error.

## Cost

None.

## Test

`TestEmptyURLDoesNotSelectTheDefaultCluster`.
