# One op with megabytes of text stalls writes and exceeds the memory limit

## Found by

An independent tester (a model).

## Symptom

An op with 15 texts of 1 MiB stopped the writes of all collections for 3 CPU seconds. With Han characters, it took replicas past 512 MiB.

## Cause

`StoreBlob` analyzed each text while the op was applied. `EstimateIndexBytes` assumed 4 bytes for each byte of text, but a build held all terms of an entity at once, at about 35.

## Fix

- `StoreBlob` builds filters for 100 ms of each second. The others are built by the index build, or by the first search that needs them.
- Builds and searches analyze a large entity one value at a time, and a search yields in between.
- Admission estimates a text's distinct terms from its bytes, and includes the memory of the build. A first version took all terms for distinct, so a node with 1 GiB refused 15 MB of CSV. A table of hashes now finds the repeated ones.
- Long text of unspaced scripts counts up to four times toward the size of a segment.

## Cost

A node with 512 MiB refuses 15 MiB of Chinese text in one op with `memory_full`. Admission hashes the words of each op over 4 KiB. After a flood of long texts, a search that meets one before the index build does pays for its analysis.

## Test

`TestLargeTextIsNotAnalyzedOnTheApplyPath`, `TestIndexingHanTextStaysWithinItsMemoryEstimate` and `TestSearchStopsBetweenTheValuesOfALargeEntity`. `TestEstimateOfPunctuatedTextFollowsItsDistinctTerms` compares the estimate with the analyzer.
