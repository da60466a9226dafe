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

## When there is no time for a proof

[Pages were blank](bugs/blank-similarity-pages.md) whenever a search needed nearly every vector. Times are of `BenchmarkShortPage`, one run each on a busy machine: 350,000 vectors and a weight of 100.

| Option | Result |
|---|---|
| Prove pages from the inverted files, by a rigorous bound of each code's error | Not built. That bound is 4 to 5 standard deviations of a list's cosines, so about a sixth of clustered vectors would pass it, and all unclustered ones |
| Scan rows and records in the order of slots | A proof took 35 instead of 62 ms. Scoring each row was a third of that |
| Scan only the records, against the bound of the unread ranks (`search/vectorscan.go`) | Chosen: 24 ms, and 33 instead of 162 with a cap of values. That is still too slow for a large node |
| Saturate the values first (`search/saturation.go`) | Chosen. The search reads every match with a value that is not full, and can then treat its short result as full: 0.5 ms instead of 167 |
| Let a node decline the proof, and end any search by its time (`search/timelimit.go`) | Chosen. A short page can now be `approximate`. The alternative was to name every shard missing |
| Scan whenever the files are missing | At 900 queries/s on three cores the scans starved the build, and no answer was good for 12 s. They now share a sixteenth of a core. The same load still saturated those cores for about 8 s, until the heads were built |

## Against faiss

A million synthetic vectors of 128 dimensions, a filter that passes a third, the top 50, one core each of a shared machine. faiss is commit `c3b73aa` with its AVX-512 kernels and a bitmap selector.
Its best of six indexes at a recall of 0.95 was `IVF2048,PQ64x4fsr,Refine(SQ8)`; the others took 1.3 to 2.7 times as long. It returns ids and takes no writes. feeddb's time is that of `BenchmarkSimilarity`, which renders the hits, without HTTP or calls.

The first version gave 1.5 times faiss's rate (199 against 295 µs), and 0.9 with writes. In the three runs below the programs ran at the same time, and changed cores. faiss probes 56 lists and refines 250 hits, and its time is the median of 12 passes.

| | µs a query | Ratio | Recall; worst twentieth | Bytes a vector |
|---|---|---|---|---|
| faiss | 352, 376, 293 | | 0.953 | 170 |
| feeddb | 162, 169, 139 | 2.2, 2.2, 2.1 | 0.961; 0.81 | 134 in the record and 41 in the file, beside the entity's row |
| feeddb, replacing one vector for each of 20,000 queries on the same core | 194, 193, 187 | 1.8, 1.95, 1.6 | 0.958; 0.80 | |

The target is met without writes, and missed with them. The changes have one run each, on a machine whose speed varied by a third:

| Change | Gain |
|---|---|
| Divide each list by the value of the filter's field, and prefetch whole sublists instead of a fixed distance | 361 to 239 µs, side by side, with the same recall. A query without that filter was not timed |
| Copy a memtable's vectors once for all searches | Not timed alone. The copy is cold in the cache, and the memtable still took about 100 µs of a query |
| Charge that copy to the memtable, which is then sealed early, and each file to its segment, which is then merged | The memtable's part fell to about 20 µs. Charging searches with a head too made a personalised page 30% slower, because each flush rebuilds the heads |
| Prefetch two lists ahead, and filter the small segments' lists without branches | 246 to 200 µs with writes, in consecutive runs. Part of that is noise |
| Encode residuals and choose centroids with AVX2 | The first queries had their files after 3 s instead of 5.7 |

**The limit.** A query reads 3,906 centroids (0.5 MB), 117 sublists (0.5 MB) and 207 rows of about six cache lines each. At an assumed 25 GB/s for one core, and 10 ns for each overlapped miss, that is 55 µs. The quietest run took 117.
Of a query, the lists take 35%, the rows 30%, ordering the lists 15% and the rendering 5%. Writes add the write itself, the memtable and the lists of small segments.

On MovieLens, with factors that were trained again, all 20 cases have the same recall to four digits before and after these changes.

## The whole page

Local runs on three cores of a busy machine, with the load generator, 600,000 items, two nodes and one router a region, at 900 queries/s after 12 s of warm-up. The builds alternate, with the seeds 1 to 3.

| Build | Feed, CPU µs | Page, CPU µs | Ratio | Answered by the top tier; under writes | Recall |
|---|---|---|---|---|---|
| The first version | 224, 63, 157 | 838, 605, 1,423 | 3.7, 9.6, 9.1 | 90 to 95%; 89 to 94% | 0.994 |
| This one | 218, 156, 339 | 762, 839, 1,088 | 3.5, 5.4, 3.2 | 99.9%; 99.9% | 0.992 to 0.993 |

The ratio misses its limit of 3, and these runs are too noisy to show that a page has become cheaper. The tier's search is over half of a router's time. It reads 8,000 entries of a head with 128 bytes each, and 270 rows.
No part of it exceeds a third: the head's scan and the rows take that each, and the probe a seventh. Narrower copies in heads could save half of the products' tenth, and were not tried.

| Change | Gain |
|---|---|
| Average the time of a tier's failed searches over all searches | The mean kept the slow failures of the cold start, so each later failure made the tier skip dozens of pages. It answers 99.9% instead of 92 to 95% |
| One kernel for cosines, boosts and the selection | `BenchmarkPersonalisedTier` with writes, side by side: 671, 705, 667 µs against 766, 672, 743 |
| Start a head with vectors at 16,000 entries, and keep it over pauses | Two builds instead of six. Not timed alone |
| Build such heads with each new segment, whether or not searches have found one | Under writes, a head was outdated before its build ended, and every page then read 3,000 rows. Not timed alone |

`replace-vectors` replaced 150,000 vectors in 40 s at 300 queries/s on the same cores. No answer was wrong, and no run kept every gate. Each row is one run.

| Build | Good answers | Blank | Answered by the top tier | Server cores | Recall | Other failed gates |
|---|---|---|---|---|---|---|
| The first version | 96.1% | 21 | 48% | 1.79 | 0.999 | Late answers, both kinds of writes |
| This one, but sealing early for heads too | 99.97% | 2 | 98.8% | 1.20 | 0.995 | Eventual writes |
| This one | 99.78% | 0 | 92% | 1.38 | 0.999 | Eventual writes |

Twice the vectors at 500 queries/s saturated the three cores, and under half of the answers were good. Neither scenario has run on a machine of its own, on a dense node, or with 10 million items.

## Deep pages

A tester compared deep pages with exact ones, on one node with 400,000 vectors in 300 clusters. Each figure is the mean recall of about eight pages of 20 hits, with `page_after` at an exact position.

| Earlier hits | Weight 4 | 10 | 40 | 1,000 |
|---|---|---|---|---|
| 200 | 1.00 | 0.99 | 0.99 | 0.94 |
| 1,000 | 1.00 | 0.80 | 0.99 | 0.97 |
| 3,000 | 0.62 | 0.38 | 0.21 | 0.94 |

With a cursor, the items that a search misses stay the best remaining ones, and from 1,500 to 2,000 earlier hits on, many pages had none of the exact hits.
The cause was not traced. Probably the target's cluster is used up, and the further hits are spread over so many lists that the nearest ones add none, which ends the search. A proof for each deep page would scan all vectors.
