# One op with megabytes of text stalls writes and exceeds the memory limit

## Found by

An independent tester (a model).

## Symptom

An op with 15 texts of 1 MiB stopped the writes of all collections for 3 CPU seconds. With Han characters, it took replicas past 512 MiB.

## Cause

`StoreBlob` analyzes each text while the op is applied. `EstimateIndexBytes` assumes 4 bytes for each byte of text, but a build holds all terms of an entity at once, at about 35.

## Fix

Open. The blob's filter could be built in the background, and an entity's terms indexed in bounded parts.

## Cost

None so far.

## Test

`TestKnownIssueLargeTextIsAnalyzedOnTheApplyPath` and `TestKnownIssueIndexingHanTextExceedsItsMemoryEstimate`.
