# Filters on counters

## Problem

Counters change too often for the posting lists of segments. A zone map held the bit lengths that each counter had had in 16 slots, which finds the few items with one extreme value. It could not combine two filters.
With 62.5 million items, `views < 100` and `likes >= 20` each pass many zones and together no item, so the search read 5 million rows in 1.07 s. `views < 10` took 8.6 ms, because the best items all fail it.

## Options

| Option | Outcome |
|---|---|
| A term for each counter's class in the segments, with a new entry whenever the class changes | Not built. It composes with every other list, but by Zipf's law about 5% of all ops cross a power of two. That is 2.6 times today's entries, for each profile, whether or not any query filters |
| The classes at the time of the build, and a log of the changed slots | Not built. The log grows by 2 million slots an hour, and needs an index itself |
| A byte for each slot and counter | Not built. Scanning two of them takes 12 ms |
| A bitmap of the slots for each of 16 thresholds | Chosen. A range is two bitmaps, a write changes a bit only if it crosses a threshold, and all profiles share them. It takes 2 bytes for each item and counter, where the zones took 0.5 |

The thresholds are the round numbers that people write in filters. Another limit reads the rows up to the next threshold too.
A search first tests rows. After 32 rejections it probes the bitmaps before it proposes a rank, and once it has taken half as long as a scan of the bitmaps would, it scans them.

## Results

CPU µs and rows read, from `BenchmarkDense` as in [dense-search.md](dense-search.md).

| Filter of a feed | 312,000 items | 62.5 million | Rows at 62.5 million |
|---|---|---|---|
| `views < 100`, `likes >= 20` | 4,808 to 29 | 1,072,336 to 3,301 | 5,075,177 to 210 |
| `views < 100`, `likes >= 15` | 1,724 to 231 | 321 to 329 | 2,870 to 227 |
| `views < 10` | 48 to 53 | 8,606 to 2,763 | 31,803 to 279 |
| `views >= 100,000` | 58 to 34 | 672 to 507 | 1,469 to 752 |
| `views < 2`, which no item has | 50 to 24 | 174 to 131 | 281 to 59 |

The first version lost on the last row twice. The unused slots of each stripe count as 0, so it read 4,000 rows; a bitmap of the occupied slots removes them. And it had no record of which groups
of slots have ever had a 0, so it scanned a whole bitmap, in 2.9 ms.

## What stands in the way

- The first row reads two bitmaps of 7.8 MB at the bandwidth of a core, after half as much time in the ranking.
- `views < 10` matches 80% of the items, but none of the best. Its cost follows the ranks above the first match, at 15 ns for each probe, and its p99 is 6.8 ms.
  Remembering that rank for each segment was considered. An item that is edited during a search could then be missed, and one liked item with few views ends the prefix.
- A scan takes about 130 ns for each match, if their scores tie. After 45,000 uploads without views, `views < 2` took 7.4 ms.

## Probing faster

`views < 10` spends 84% of its time probing. Computing a batch's addresses first, and then only loading them, replaced a prefetch for each slot. With 30 million items, three runs of each build side by side
on a busy machine gave a median of 1,084 µs instead of 1,338, and a worst of 1,257 instead of 1,400. The p99 fell from 3.0 to 2.5 ms. With 62.5 million items it was 6.3 ms before, so it is probably still just above 5 ms.

A bitmap in the order of ranks, valid until a counter next falls across the threshold, would remove those probes. It was not built.

## Lists for repeated filters

On a real node at 500 queries a second, `views < 10` was still 98.3% good with a p99 of 25 ms, because 2 ms of CPU each filled a core. `exists` and `any` with rare matches read every row.

| Option | Outcome |
|---|---|
| The lowest value of each counter for each 64 ranks | Not built. It helps only upper limits, and `likes >= 20` is a lower one |
| A bitmap of the ranks for each counter and threshold, in every segment | Not built. It is 2 bytes an item for each counter and profile, and every crossing needs a new entry, whether or not any query filters |
| A cache of pages | Not built. Each viewer has another page |
| **A list for each set of filters that searches have lost time to** | Only the limits in use cause new entries, they are exact, and the same code serves `exists` and `any` |

CPU µs of `BenchmarkDense` after its warm-up. The first two columns are the median and the worst of three runs of each build, side by side on a busy machine, with equal checksums of the answers.

| Filter of a feed | 10 million items, before | After | 30 million imported items, after, one run: mean; p99 |
|---|---|---|---|
| `views < 10` | 255; 342 | 17; 17 | 32; 83 |
| `views < 100`, `likes >= 20` | 351; 366 | 3.3; 3.4 | 3.9; 6 |
| `views >= 100,000` | 160; 176 | 18; 19 | 20; 53 |
| No item lacks the caption that `"exists": false` tests | | | 5.5; 11 |
| `any` of two counters that few items reach | | | 18; 59 |

With 62.5 million items loaded in bulk, one run gave 25, 3.9, 19 and 5.8 µs for the first four rows, with p99s under 0.1 ms and the earlier checksums.
The lists of the last row were not complete after 6 s of warm-up. Its mean was 6.5 ms, because searches without them take 0.4 s.

In real processes with 6 million items, on four shared cores at 500 queries a second for each node, `few-views` and `hidden-gems` were 100% good in one run, and the former's p99 on the node was 0.5 ms.

A wrong guess: with the lists built, a rare `exists` still read every row. Its head had grown to hold all entries, and knows no list. A search now skips the head if its lists have under a sixteenth of the ranks.

What stands in the way: the first queries with a new filter cost what they did, until they have lost about 1.2 s on a node with 62 million items. So does a limit that changes with each query.
