# An export over HTTP/1.0 had a chunked body

## Found by

An independent tester of the core (a model).

## Symptom

Such a client read the chunk sizes as lines of the export.

## Cause

The response was streamed in chunks whatever the version of the request.

## Fix

The request gets 400. A body that ends by closing the connection could not show that an export has failed.

## Cost

A proxy must use HTTP/1.1 for exports, as the shipped configurations do.

## Test

`TestExportNeedsChunkedEncoding` in `internal/server/httpapi`.
