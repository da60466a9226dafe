# Commands ignored signals while a pipe was idle

## Found by

An independent tester (a model).

## Symptom

`feeddb import -` and `feeddb write --file -` survived SIGINT and SIGTERM.

## Cause

The signals only cancelled a context, which reads did not observe. Neither did the opening of a named pipe, or an export's writes to a full one.

## Fix

`internal/cli/interrupt.go` runs those calls on a goroutine, and abandons them after a cancellation.

## Cost

One goroutine and one copy for each read or write.

## Test

`TestCommandsStopWhileInputIsIdle`.
