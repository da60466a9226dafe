# write --file refused a batch with a null initial value

## Found by

An independent tester (a model), who sent 18 forms of ops in a batch of the Python client, and then again with `feeddb write --file`.

## Symptom

`"initial": {"views": null}`, which a router takes as 0, failed with `expected the type cli.initialValue`.

## Cause and fix

The command decodes ops into `api.Op`, and its decoder of `initial` had no case for `null`. It now reads 0.

## Test

`TestFileOfOpsMayHaveANullInitialValue`.
