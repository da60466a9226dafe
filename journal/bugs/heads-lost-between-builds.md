# Heads were dropped or halved when a compaction followed a flush

## Found by

Counting, in `BenchmarkTopTier`, the feeds that had no head or read beyond it.

## Symptom

Just after some changes of the segments, up to 37 of 800 feeds had no head, and the mean head was up to 42% shorter. Such feeds take several times as long. No answer was wrong.

## Cause and fix

Each build cleared the evidence that a head is used, and that its second half saves time. A second build within milliseconds found none. `PrepareHeads` also skipped a head that a search
was extending or growing at that moment. Searches now pay for up to four builds in advance, and preparing a head needs no claim.

## Test

`TestBusyHeadKeepsItsLengthThroughAFewBuildsWithoutSearches` and `TestHeadIsPreparedWhileThePreviousOneIsBeingReplaced`.
