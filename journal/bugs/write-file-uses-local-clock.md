# A file of ops took its op ids from the local clock

## Found by

An independent tester (a model).

## Symptom

With the client's clock 2 h behind and a half-life of 1 h, an increment of 1,000 counted 250.

## Cause

`resume.Begin` called `client.NewOpID`.

## Fix

The command reads the cluster's time with `Client.IdentifyCluster` before it saves the ids.

## Cost

None: the first write needed the same request.

## Test

`TestRunsOfOneSource` in `internal/cli/resume`, and `TestWriteOfFileKeepsOpIDsUntilItSucceeds` in `internal/cli`.
