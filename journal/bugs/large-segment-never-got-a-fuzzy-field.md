# A large segment never got a new fuzzy field

## Found by

Reading the limits of compactions.

## Symptom

After a node had loaded a saved index under a lower memory limit, making a field fuzzy never finished. Queries with `prefix` or `typos` would have got 503 for ever.

## Cause

The segment was heavier than the largest compaction, so it stayed the first candidate for a rebuild and was never chosen.

## Fix

A segment that lacks a fuzzy field is rebuilt whatever its weight, once no other compaction runs.

## Cost

That one build needs more temporary memory than the limit plans for.

## Test

`TestLargeCollectionIndexesANewFuzzyFieldInTheBackground`, which loads one segment of 20,001 entities under a limit of 2,000.
