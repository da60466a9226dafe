# Similarity

## Problem

A score with `weight * cosine` must be ranked in the index that has the live counters, the filters and the viewer's lists. Fetching neighbours first and rescoring them misses popular items that are moderately near,
and fetching by rank first misses near ones. [The manual](../docs/similarity.md) describes the result.

## A bonus outside of every bound

A cosine and a text match's quality are both terms that only an entity's row can tell. Each is added last, and a search compares the bounds of base score plus boost with its threshold minus the largest bonus.
So no segment, head or top tier knows about them, a changed vector moves no bound, and a query without one subtracts 0. A vector is an ordinary register of 8 bits a number, so replication, backups and the tier needed no change.

That proves most pages at a weight of 4. At 10 a proof reads hundreds of times as many entities as can matter, since it must allow each the cosine 1.

## Ending without a proof

| Option | Result |
|---|---|
| Bound cosines by a quantile of those read so far | With summed boosts it multiplied two worst cases. The top tier answered 3% of the personalised pages, at 8.9 times a feed's CPU |
| Estimate the loss from the hits' own gains (`search/gains.go`) | Chosen. It needs no model of boosts or cosines, and holds for any filter. Against brute force it overestimates two to four times |
| That estimate alone | Failed on MovieLens: the neighbours of an unpopular film are unpopular. Recall was 0.71, and 0 in the worst twentieth |
| A final probe of the nearest lists of the inverted files | Chosen. It raised that case to 0.97 and 0.74 |
| Switch to the inverted files when a small head ends | The head then never grew, and each query read thousands of rows |

A segment's bounds have up to 2 units of slack, and are equal for its lowest 40%. Counting ranks by them overstated the loss several times, so segments also keep the scores at their steps, and heads each entry's slack.

The top tier applies the same estimate to the entities that it lacks, whose number it extrapolates from its own last ranks. Each shape of query has a budget for the mean of that loss.

## Inverted files

| Decision | Reason |
|---|---|
| Lists, not a graph | A filter costs one bit test, a segment is immutable, and an entry has no links to store |
| One file a segment, built on demand | Nothing is trained across nodes or outlives its vectors, and collections that only rank by low weights pay nothing |
| Residuals in 2 bits a dimension, multiplied by VNNI or AVX2 | 40 bytes an entry without a codebook. Estimates are unbiased, so a margin of 1.3 standard deviations selects the rows to read |
| Lists of 256 | Lists of 384 had a recall of 0.958 instead of 0.967 |
| End by the hits of the later lists, not at a fixed number | One setting gives 0.96 to 0.99 on clustered, unclustered and real vectors |
| Judge that trend by the hits that the lists gave, not by `limit` | After a traversal in rank order had found most hits, searches ended at their minimum, with a recall of 0.945 |

## Against faiss

A million synthetic vectors of 128 dimensions, a filter that passes a third, the top 50, one core of a shared machine, three alternating runs. faiss is commit `c3b73aa` with its AVX-512 kernels and a bitmap selector.
Its best of six indexes at a recall of 0.95 was `IVF2048,PQ64x4fsr,Refine(SQ8)`; the others took 1.3 to 2.7 times as long. It returns ids and takes no writes. feeddb's time is that of `BenchmarkSimilarity`, which renders the hits, without HTTP or calls.

| | µs a query | faiss beside it | Recall; worst twentieth | Bytes a vector |
|---|---|---|---|---|
| faiss | | | 0.953; 0.76 | 170 |
| feeddb | 285, 198, 199 | 282, 328, 295 | 0.961; 0.81 | 134 in the record and 42 in the file, beside the entity's row |
| feeddb, replacing one vector for each query on the same core | 338, 373, 352 | 287, 391, 315 | 0.959; 0.80 | |

The target, twice faiss's rate under writes, is not met: the medians give 1.5 times without writes and 0.9 with them. Under writes, a seventh of a query reads the memtable's rows, and small segments add their centroids and lists.
The kernel of the lists takes a quarter, and waits for memory.

## The whole page

Local runs on four cores of a busy machine, with the load generator, 600,000 items, two nodes and one router a region, at 1,200 queries/s. Each has its own seed. The last two are of a later build.

| Feed, CPU µs | Page, CPU µs | Ratio | One call; under writes | Recall; worst twentieth |
|---|---|---|---|---|
| 169 | 662 | 3.9 | 100%; 100% | 0.994; 0.94 |
| 208 | 942 | 4.5 | 92%; 92% | 0.997; 0.98 |
| 198 | 1,020 | 5.2 | 100%; 100% | 0.993; 0.97 |

The ratio misses its limit of 3. The tier's search takes about 150 µs without the similarity and 365 with it, because it reads about 20,000 entries of a head, each with its 128 bytes.
Narrower copies in heads, and one kernel for cosines, boosts and the selection, were not tried. Caching the estimate's rank counts and prefetching gave no gain that stood out from the noise: 349 to 422 µs before, and 351 to 378 after.

`replace-vectors` replaced 300,000 vectors in 40 s at 500 queries/s on the same cores. No answer was wrong, recall was 0.998, and writes were visible within 242 ms. But the tier answered 71% of the pages instead of 95%,
and the others saturated the cores: 80% of the answers were good. With 600,000 in 8 s, 6% were. Neither scenario has run on a machine of its own, on a dense node, or with 10 million items.
