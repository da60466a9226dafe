# One status 520 from a proxy ended a backup to S3

## Found by

An independent tester (a model), on real processes.

## Symptom

A mock proxy answered some requests with 520, as Cloudflare does. The backup failed at once, and correctly left no manifest.

## Cause

Of the server errors, the SDK retries only 500, 502, 503 and 504.

## Fix

408 and every status above 511 are retried too.

## Cost

None measured.

## Test

`TestOnlyTransientStatusesOfS3AreRetried`.
