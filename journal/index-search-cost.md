# The cost of a search

## Problem

The peak load allows the index about 90 µs a query on its three nodes. A cluster profile showed 152 to 170 µs, spread over some
30 functions. The suspected cause was cold caches and TLBs.

## The guess was wrong

Prefetch instructions and one cache line a row gained almost nothing, and a head that saves reading records gained a quarter,
where three quarters had been estimated. Then each feed was timed eight times in succession: the first run took 21 to 34 µs, and
the later ones, with everything cached, still 16 to 26. The search was bound by instructions. These virtual machines have no
performance counters, but `valgrind --tool=cachegrind --cache-sim=no` with `GODEBUG=asyncpreemptoff=1` counts them by function,
without noise. The functions of a search executed about 180,000 a feed (with some of the load's calls to them), more than twice the
estimate. Inlined loops spilled their variables, and `append` of a short text is a call. The last count was 121,000.

## Each change

`go test ./internal/index -run none -bench Mixed -benchtime 14x -items 10000000`, CPU µs, medians of three. All 27 processes ran
at once on a 32-core virtual machine; runs of one commit differed by up to 12%. Each row includes those above it.

| Change | Feed | Search | Live load, µs an item |
|---|---|---|---|
| Before (6aae4b0) | 36.0 | 40.7 | 9.0 |
| Prefetch instructions instead of loads (12ff1f8) | 37.3 | 41.1 | |
| The placement in the row, for 8 more bytes an item (a0acc72) | 35.6 | 37.4 | 8.8 |
| Memtables of 4,096 with transposed signatures, and later flushes (0dbf77b) | 38.7 | 39.6 | 6.3 |
| Keys and JSON in heads that follow the memtables, and one exclusion set (bf6940b with dae2a7a; the first does not run alone) | 29.0 | 40.9 | |
| Fewer instructions (beaf887) | 23.9 | 37.3 | |
| Posting lists in heads (d72e961) | 24.8 | 38.6 | |
| Buckets by rank, and heads that end before ties (up to cbd6745) | 24.7 | 40.1 | 6.2 |

A second series, with 18 processes and 30 iterations, gave 33.0 for a feed before, 22.2 at cbd6745 and 21.9 at af71877.
Text searches gained nothing.

In a cluster with 2 million items at 25,000 queries/s, three alternating runs gave 170 µs a query (168 to 172) before and 133
(132 to 143) at dae2a7a. At af71877, one run with 10 million items at 40,000 queries/s gave 103, so the budget of 90 is missed.
Rendering is 12 of those, which is the most that returning scores first could save.

## Scanning hashes or reading lists

Both designs of a head were built. The scan (beaf887) looks up four 16-bit hashes of every entry in a table of the query's terms,
and verifies each match. The lists (d72e961) look up each of the query's terms in the head. `BenchmarkQuery`, CPU µs:

| Query | Before | Scan | Lists (cbd6745) | After af71877, second series |
|---|---|---|---|---|
| Standard feed | 38 | 32 | 30 | 25 |
| Uniformly drawn interests | 140 | 202 | 107 | 33 |
| 30,000 seen items | 1,317 | 1,266 | 1,030 | 545 |
| One shard | 537 | 442 | 202 | 85 |
| Limit 500 | 502 | 238 | 193 | 168 |
| At least 1,000 views | 635 | 499 | 271 | 298 |
| At least 100,000 views | 147 | 142 | 204 | 226 |
| 24-hour window | 390 | 422 | 416 | 339 |

They tie on the standard workload: lists execute fewer instructions, but have a longer chain of misses. Lists were kept, because
the scan costs in proportion to its depth. Their first version proposed every unboosted entry on reaching the end of a head, which
af71877 fixed. The filter for 100,000 views became slower when zones were charged at four times their earlier cost (e9b276e); with
the old estimate, the filter for 1,000 views took 2 ms on a node of one million items.

Five cases still cost more than 5 times the index time of a standard feed, which itself became faster:

| Case | Ratio | Bottleneck |
|---|---|---|
| 30,000 seen items | 21 | About 10,000 keys inserted and as many matches probed on each node |
| 24-hour window | 13 | An old window's best entities are spread thinly over the ranks of several segments |
| Counter filters, two cases | 12 and 9 | Counters have no lists, so each rejected candidate is a row miss |
| Limit 500 | 7 | Ten times the hits |

## Without gain

- Probing a time window by each rank's bucket (a902eb8, 1 byte an item) was meant to save building the window's bitmap. The cursor
  over all ranks still builds it, and the 24-hour window is no faster with 10 million items (416 against 422 µs). It was removed after
  the measurements above.
- Prefetching a head's lists in the step that first reads them, and not when they are found: 22.9 against 21.9 µs. Not kept.
- A posting list for each shard was not built. It costs 4 bytes an item, and longer heads brought that case to 3.4 times.

## A second attempt gained little

At b0b1e82 and 60,000 queries/s, a query's three searches take 92 µs, and applying its writes 27:

| Part | µs |
|---|---|
| Heads: finding the terms, reading their lists, exclusions | 27 |
| Reading and scoring rows | 24 |
| Segments, mostly for text | 15 |
| Rendering | 9 |
| Preparing, extending deltas, memtables and the rest | 17 |

No function takes more than 7 µs. `-bench Mixed -benchtime 12x -items 10000000`, CPU µs, with all 20 processes at once on a slow 32-core machine.
Each row includes those above it.

| Change | Feed, four runs | Search, median |
|---|---|---|
| Before | 27.6 to 28.9 | 46.7 |
| Shorter copies without base scores, adjacent rows, a deeper first step, no id keys for text (cda4aa2) | 29.3 to 31.0 | 46.9 |
| Lists found and selected without branches (b3bf9c0) | 25.8 to 28.5 | 45.6 |
| Logarithms in a loop of their own (b9d4a0f, removed) | 25.5 to 28.8 | 45.2 |
| Filters tested before a copy is read (4355e73) | 25.4 to 28.8 | 46.2 |

The first change lost. It assumed that the best items' counters change too often for a saved base score to be of use, but a logarithm's share of a
cluster's profile doubled without it. Padding had also made its copies three cache lines instead of two. 270d6f2 corrects both.
In a second series with five processes of each, a feed took 22.2 µs (19.4 to 26.1) against 23.8 (20.7 to 27.5) before all these changes, and a search 34.9 against 35.5.
The ranges overlap, so no gain is established.

The last change took the filter for 1,000 views from 335 to 279 µs (medians of three). The other four expensive cases did not improve beyond
the noise. For 30,000 seen items, hashing the list and probing it alone take 160 µs. For a 24-hour window, building its bitmap takes 120.

Not built, with the estimated gain for a query:

| Idea | µs | Why not |
|---|---|---|
| The reduced limit for the first call too | 11 | [One reply must be exact by itself](scatter-gather.md) |
| An exact code for a single-valued keyword in each posting's signature | 3 | It complicates every build for 1% |
| A table-driven logarithm; `math.Log2` takes 20 ns | 3 | Bounds depend on its monotonicity |

## Loading 62 million items

Sorting on all processors (953f297) cut the ranking step from 11.5 and 12.0 s to between 9.6 and 10.9 s in alternating runs.
A machine's first run, whose memory the host has yet to supply, took 67 s: all writers waited for one huge page at a time.
Faulting in each new chunk on all processors brought the first run on another such machine to 47 s. It does not change later runs
(32 s against 31 to 36). An item takes 230 bytes.

## Checks that can fail

Seven bugs were planted in heads. The tests of package `index` caught four: a copy used after its record's memory was reused, a
base score reused after the counters changed, memtables skipped after leaving a head, and a delta that omits entries. The other
three need a write in the middle of a build, which random concurrency did not produce. Package `head` now has deterministic tests
that catch them.
