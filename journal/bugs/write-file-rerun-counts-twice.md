# The saved op ids of a file were deleted too early, or used by another run

## Found by

An independent tester and a reviewer (models).

## Symptom

A rerun counted twice after a run of the same file on another cluster, after a failure to print the result, and after a failed `--unfinished resume` of part of the file.
An unrelated pipeline with the same increments resumed a failed one, and counted nothing.

## Cause

A record was identified by its path alone, with one name for all standard input. It was deleted before the result was printed, and a resumed run kept only its own ops.

## Fix

A record names its cluster, by the new header `Feeddb-Cluster`. URLs would not do, since a rerun often uses another router. It keeps the ops of all its runs, and is deleted last.
Identical input from a pipe cannot be told from a rerun, even in the same directory, so a pipe is resumed only with `--unfinished resume`. A redirected file is identified by its path.

## Cost

A pipeline that shares increments with a failed one stops until `--unfinished` is passed once. Routers of earlier versions name no cluster, and match any.
So does a proxy that hides `/readyz`, which at first failed the command (`TestClusterHasNoIDBehindAProxyThatHidesReadyz`).

## Test

`TestRunsOfOneSource` in `internal/cli/resume`, and `TestWriteOfFileKeepsOpIDsUntilItSucceeds` in `internal/cli`.
