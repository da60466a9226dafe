# Import stored the escapes of PostgreSQL's COPY as text

## Found by

An independent tester (a model).

## Symptom

A tab, line break or backslash in a file of `COPY ... TO` was stored as `\t`, `\n` or `\\`, with exit code 0.

## Cause

The importer knew only the `\N` of that format.

## Fix

A TSV row is refused if an imported cell has backslashes that all are escapes of `COPY`, and `--backslashes` chooses the reading.
A backslash or quoting that `COPY` does not write shows that the file is not in that format.

A first version made an exception for a cell like `C:\temp`, so `Q:\nwhy` stayed text. A narrower exception, for paths with several
components and an extension, would still misread `Q:\nsee\nexample.com`. Both readings are valid, so the exception is gone and such a row is refused.

## Cost

A TSV file whose only backslashes are like those of `videos\new.mp4`, `C:\temp` or `\\nas\videos` needs `--backslashes literal`.

## Test

`TestBackslashesAreReadAsWrittenOrRefused`.
