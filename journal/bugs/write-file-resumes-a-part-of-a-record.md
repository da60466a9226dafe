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

A pipe that is neither a part nor an extension of the failed input stops, and so does an input that joins two runs. Every file is looked up by its resolved path.

A pipe with only some of the record's increments equals a rerun without its applied lines, so the flag decides. Its success now keeps the other ids.
If it was another pipeline, the rerun gives the shared increment a new id, and the total is exact. Such remainders and discarded records are deleted after 30 days.

## Cost

Every run reads all records. For 24 hours after a partial resumption, a pipe with one of the remaining increments needs `--unfinished`.

## Test

`TestRunsOfOneSource` and `TestRedirectedFileIsTheSourceOfItsPath`.
