# `write --file` resumed the wrong record, or none

## Found by

An independent tester (a model).

## Symptom

Two failed pipelines that shared one increment both counted twice with `--unfinished resume`. After a discard, a later one-op pipe lost its increment,
and the failed pipeline's rerun without the flag counted twice. So did `--file - < FILE` after a failed `--file FILE`.

## Cause

Records were not ranked by their shared ops. A discard did not record which input it covered, and turned detection off. A redirected file was looked up only as standard input.

## Fix

The record with the most shared increments is resumed. A discard stores how many its input shared, and covers only inputs that share no more.
An identical pipe stops for 24 hours even after a discard. A file finds its records with or without a redirection. `--unfinished resume` says so if it finds no record.

## Cost

The record has the new key `discarded_count`. After a failure that is never resumed, identical pipes need `--unfinished discard` for 24 hours. A redirected file reads all records.

## Test

`TestRunsOfOneSource` and `TestRedirectedFileIsTheSourceOfItsPath`.
