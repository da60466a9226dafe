# Summed boosts on a dense node

## Problem

A For You page adds a boost of up to 3 for each of an item's topics, under a rate profile whose scores span 4 units a day. On a node with 62.5 million items, its first call took 56 ms in the
index, and 4.6% of such pages were in time at ten a second. The search counted the sources of 64 ranks at a time, and read the row and the record of each rank with enough of them.
A count ignores the weights, and only the best segment had columns to correct it.

The figures are from `BenchmarkDense`, as in [dense-search.md](dense-search.md). The first call has the page's whole limit of 50, and the other calls 10.

## Each change

With 20 million items. Each row includes those above it.

| Change | Limit 10: µs; rows | First call: µs; p99; rows |
|---|---|---|
| Before | 16,393; 358 | 22,877; 117,268; 3,039 |
| A byte for each rank, to which AVX2 adds the weights of the lists | 2,694; 75 | 4,623; 45,401; 1,483 |
| A tighter bound, AVX-512, deferred unions, and dropping the candidates of full values | 759; 82 | 1,012; 3,235; 253 |
| No bitmap of skipped creators for the followed group, and heads that stop growing | 772; 84 | 1,239; 4,113; 261 |

The last row is within the noise here. Side by side with 8 million items, shorter heads took the smaller limit from 680 to 383 µs, and changed nothing for the first call.

| Items | `for-you`, first call | `for-you-topics`, limit 10 | `for-you-topics`, first call; p99 |
|---|---|---|---|
| 312,000 | 97 to 81 | 176 to 131 | 328 to 266; 631 |
| 62.5 million | 535 to 147 | 38,150 to 785 | 55,668 to 2,339; 8,922 |

Without vector instructions the first call takes 5.1 ms instead of 1.2 with 20 million items.

## Wrong guesses

The scan was expected to read at most 3 million of 62 million ranks. It read 2 million of 10 million, and printing each group's depth showed why.

- **The bound was 4 units too high.** An item has at most three topics, but the capped source lists all ten again. Each key was thus in two sources, and the bound added six boosts: that source and five topics.
  Sources with one key now have a limit of their own. The top tier uses the same bound.
- **The followed group read 100,000 rows.** A popular creator fills its two hits at once, but its list could be skipped only 15 units further down. Candidates are now looked up in the lists of the full values.
  Skipping a value restarted the traversal, so that was done late. It now resumes where it was.
- **Viewers with seven follows took 6 ms, where the search had estimated 0.3.** It built the bitmap of the skipped creators over whole segments, although it no longer opened their lists.

## Options

| Option | Outcome |
|---|---|
| Block-max WAND | Not built. A boost is the same for all postings of a list, and ranks are in score order, so a block's maximum is the bound that the search already has |
| MaxScore, which probes the other lists for the postings of the essential ones | Not built. A viewer's topics include about five bitmaps, and the 50 candidates of a window would touch most of a bitmap's 32 cache lines, as the scan does |
| Dropping the lists that cannot be among an item's three | Not built. It would drop a quarter of the lists, by an estimate from the boosts |
| Lists for pairs of keywords | Not built. They are the way below the scan's limit, for about 5 bytes an item and profile, and for queries that list ten keys but not a hundred |
| Leaving a long head for the scan ("Leave a long head for a scan of summed boosts", removed) | It gained a quarter with 3 million items, and lost a third with 312,000, because it evaluated the best candidates twice |

The scan knows weighted sets of ranks, not sources. A source with a weight for each key adds one set for each, and its cost follows their postings. A negative weight is a constant, and a positive
weight of the complement. That takes a pass over the window for each such set, so dozens of them would need a subtracting kernel.

## What stands in the way

The scan reads about six bitmaps and 2% of the ranks as postings, which memory allows at 0.1 ns a rank. It takes about 0.2. By an estimate from the depths at 20 million items, a page of 62.5 million reads 7 million ranks for its two groups.
The slowest 1% are viewers who follow few creators: their group fills far down or never, and each item of those creators costs a row.

The proven share of these pages falls as a collection grows, and no change to the search prevents that. A copy of a fixed size spans fewer score units of a larger collection, while the boosts stay the same.

## In real processes

`feeddb bench --dense` was then only 47.6% good at 500 pages a second, with 6.9 ms of CPU a page. Later pages of a scroll were suspected, and they cost no more than first ones.
The cause was the limit. A first call asked for enough candidates for any page, which with `diversity` is 50 for each group, and the benchmark had asked for 36, 19 and 8.
Fifty hits of followed creators need 25 creators, so that group's threshold was low, and 14,500 items of the popular ones were proposed and dropped again.
The second round is in [summed-scan.md](summed-scan.md).
