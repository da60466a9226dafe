# Recall was under 0.95 where conditions depend on clusters or ranks

**Found by.** Comparing 100 approximate pages of each shape with `"exact": true`, on real processes with 200,000 items on two nodes.

| Query | Vectors | Before | After |
|---|---|---|---|
| Weight 1,000, and one source of two topics | 128 dimensions, in clusters that the topics follow | 0.908 | 0.995 |
| Weight 1,000, and one source of followed creators | The same | 0.918 | 0.989 |
| Weight 60, and a capped source beside one for everything | 64 dimensions, uniform | 0.917 | 0.996 |
| Weight 8, and a filter for fewer than 3 likes | The same | 0.920 | 0.994 |

**Causes and fixes.**

- A scan of the inverted files ended once its later lists had added no hits. If the nearest lists hold no match, that is true from the start. It now goes on while a list's best entries would beat the last hit.
  Sources also became a clause of the scan, so it no longer reads the rows of items that match none.
- The estimate of the loss took the ranks read as the size of its sample. An upper limit on a counter rejects most of those, and none of the unread ones. With such a filter, the sample is the cosines read.
  The fourth query now takes about three times as long.
- One hit is too small a sample: `"limit": 1` had 0.91 to 0.94. A node now searches for at least 6 hits, unless the query has caps.

The cases of `BenchmarkSimilarity` without writes have the same recall and rows as before, at 400,000 vectors.

**Tests.** `TestRecallOfASourceThatIsFarFromTheTarget`, `TestRecallOfAFilterThatRejectsTheFirstRanks` and `TestRecallOfASingleHit` had 0.865, 0.869 and 0.945.
