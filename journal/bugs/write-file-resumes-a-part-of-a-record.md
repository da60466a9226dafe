# `write --file` resumed too much, or too little

## Found by

An independent tester (a model).

## Symptom

- With `--unfinished resume`, another pipeline with one equal increment took a record, lost that increment, and deleted the record. The failed pipeline's rerun counted twice.
- An input that joined two failed pipelines counted one of them twice.
- A rerun that reached its file through a symbolic link counted twice.
- Discarded records were kept for ever.

## Cause

One shared increment was a match, a success deleted the whole record, further matching records were skipped, and only a redirected file was looked up by its resolved path.

## Fix

A pipe that has only some of the failed input's increments stops, and so does an input that joins two runs. Every file is looked up by its resolved path.

Discarded records are deleted after 30 days.

Such a pipe cannot be resumed. Another pipeline and a rerun without its applied lines have the same input and flags, and need different op ids.
Keeping the other ids after its success was tried and undone. A job's next input then took them and lost 1,000 increments, and a resumption in three parts restored an older assignment.

## Cost

Every run reads all records. A part of a pipeline's input must be resumed as `--file - < FILE`; 0.2.0 also accepted a pipe.

## Test

`TestRunsOfOneSource` and `TestRedirectedFileIsTheSourceOfItsPath`.
