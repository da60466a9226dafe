# OpenSearch as the peer for autocomplete and typos

The target is three times OpenSearch per core, side by side under live counter updates. `benchmarks/compare-opensearch.sh` sends both systems the
searches of the scenarios `autocomplete` and `typos`, with five increments for each, and reads the CPU time of all server processes.

## What favours OpenSearch

- It is one node with one shard and no replica. feeddb runs three copies and three routers, and all six processes count.
- It has terms for prefixes of 2 to 5 letters, starts from one merged segment, and counts no total.
- The increments of a batch are summed for each item. They are visible within a second, and are not deduplicated.
- A typo expands to at most 50 words, its default. Both systems returned about as many hits.
- `sorted` orders by the views alone, with no relevance and no age. `scored` computes the same base score as feeddb, plus BM25.

What favours feeddb: it ran at 1,500 queries a second and OpenSearch at 200, because three cores allow no more. Fixed costs weigh more at the lower rate.

## Results

OpenSearch 3.5.0 with a heap of 3 GiB, 1 million items. Three alternating runs of 12 s on three cores of a busy machine. CPU time for a query and its increments: median (range).

| System | Autocomplete, µs | Typos, µs |
|---|---|---|
| feeddb | 472 (446 to 517) | 716 (682 to 758) |
| OpenSearch, `sorted` | 5,046 (3,746 to 9,763) | 6,162 (6,004 to 7,225) |
| OpenSearch, `scored` | 6,604 (6,067 to 7,367) | 9,750 (8,008 to 10,179) |

By the medians, feeddb answers 10.7 and 8.6 times as many per core as the cheaper configuration. Its worst run against OpenSearch's best gives 7.2 and 7.9.
Queries without updates were not measured, so these figures do not say how much of the gap comes from writes.

### Repeated before the release

The same setup, after the scan of fuzzy words and the compact vocabulary, with seven minutes of warmup. The machine had a load of 40 to 60.

| System | Autocomplete, µs | Typos, µs |
|---|---|---|
| feeddb | 357 (326 to 357) | 517 (501 to 518) |
| OpenSearch, `sorted` | 2,921 (2,771 to 3,371) | 6,067 (5,454 to 10,600) |
| OpenSearch, `scored` | 5,042 (4,554 to 5,775) | 8,242 (7,479 to 8,858) |

That is 8.2 and 11.7 times by the medians, and 7.8 and 10.5 for feeddb's worst run against OpenSearch's best.
OpenSearch's autocomplete became cheaper in each round, so a longer warmup may lower the first ratio. It was also cheaper than before, so the two tables do not show feeddb's own gain.

## A wrong first measurement

The first script warmed up for 10 s a case. OpenSearch then took 12,700 µs for autocomplete, and 7,300, 6,400 and 5,200 in the next rounds, as the JVM compiled its code.
The runs above follow almost seven minutes of the same queries.
