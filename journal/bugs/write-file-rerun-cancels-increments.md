# Rerunning a file of ops cancelled its increments

## Found by

An independent tester (a model).

## Symptom

A file whose increments had their own op ids failed and was run again. Its `set views=0` then cancelled 4,998 acknowledged increments.

## Cause

Op ids were saved only for a file with an increment that lacked one. The `set` got a new id and position, while the later ops kept theirs.

## Fix

Every file with an op that lacks an id has a record, which also lists the ops with their own id. A record of assignments alone is dropped once another run writes its entities, since resuming it later would make that later write lose.

## Cost

Two more fsyncs for a file without increments. The record's format is version 2.

## Test

`TestRunsOfOneSource` in `internal/cli/resume`.
