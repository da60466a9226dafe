# Two backups into one directory both succeeded, and left it damaged

## Found by

An independent tester of backups (a model).

## Symptom

A backup that had stalled continued after a second had finished. Both exited with 0, and the hashes in the manifest did not match the files.

## Cause

The command looked for a manifest only at its start, and took no lock.

## Fix

It holds a file lock until the manifest is written, and looks for a manifest again once it has the lock.

## Cost

The directory's file system must support `flock`.

## Test

`TestOneBackupAtATimeWritesToADirectory` and `TestRestoredClusterEqualsOriginal` in `internal/storagenode/backup`.
