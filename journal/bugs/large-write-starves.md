# A slow batch starves beside fast writes

## Found by

An independent tester (a model).

## Symptom

A batch that took over 1 s to upload was refused until the retry timeout, while the same Go client made small writes.

## Cause

The lifetime of an attempt followed the last duration of any request of the client.

## Fix

Both clients also use the duration of the previous attempt of the batch.

## Cost

None.

## Test

`TestFastWritesDoNotShortenTheExpiryOfASlowBatch`.
