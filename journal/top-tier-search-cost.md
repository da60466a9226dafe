# The cost of a search in the top tier

## Problem

Routers limit the standard workload, and searching the top tier was 21 to 24% of their CPU: about 45 µs a feed. The aim was a third of that.
**It is missed.** The changes below gained 11 to 21%.

## Method

```sh
go test ./internal/engine/index -run none -bench TopTier -benchtime 16x -items 10000000 -evict 1048576
```

The benchmark holds the best 215,000 items, applies the writes that reach them, and runs the feeds of about 7,000 viewers. With `-items 1000000`, uploads enter
the tier too, and its segments change twice a second. It covers the index only, without parsing, proofs and merging.

The machine was busy, and one commit's time ranged from 39 to 53 µs. So the compared commits ran at once and exchanged their three cores several times a second.
Each figure is a single such run unless stated. Differences below 3% are noise.

## Roofline

Means of a standard feed at 10 million items, counted before the changes:

| Step | Count | Cache lines |
|---|---|---|
| Source terms | 178, of which 65 are in the head, and 34 have a posting within reach | 64 of the filter, 90 of dictionaries, 55 of postings |
| Entries of the head | A depth of 970, in 3.7 steps. 310 match a source | 120 of id keys, 110 of entries |
| Excluded ids | 353 keys, which exclude half of the matches | 256 of a hash table |
| Candidates | 73, with 41 logarithms | 73 rows, 146 of copies |
| Hits | 50, with 250 numbers | 220 of output, written twice |

About 1,100 lines at 20 ns for a scattered one and 4 ns for a consecutive one are 12 µs. The guess was that these misses are most of the cost. It was wrong, as
[on storage nodes](index-search-cost.md#the-guess-was-wrong): a feed that takes 51 µs still takes 33 when it is repeated at once, and 29 the sixth time. The search is bound by instructions,
and no function has a tenth of them. Counting them with `valgrind` failed this time, because its single thread never built the heads.

## Each change

| Change | Feed, µs before and after | Items |
|---|---|---|
| Excluded ids are looked up in the sorted lists themselves: a bucket index, and one AVX2 comparison of 8 keys | 50.5, 48.7 | 10 million |
| Four logarithms at once, bit for bit those of `math.Log2`. Heads no longer save base scores, so entries have 16 bytes instead of 32 | 48.7, 45.8 | 10 million |
| Entries are prefetched with their id keys | 48.5, 46.9 | 10 million |
| A template of one cache line instead of two, rendered in place | 44.9, 44.5 (means of three) | 10 million |
| Rendering through a pointer | 5.2, 4.6 for rendering alone. That only returns what the shorter template's extra fragments cost | 10 million |
| [Heads survive successive builds](bugs/heads-lost-between-builds.md), and grow at a build that is due anyway | 55.1, 55.8. Of 105,000 feeds, 199 had no head before and none after; 3,631 read beyond it before and 1,017 after | 1 million |
| A delta is extended once searches have spent as long on the memtables, not after 32 entries | 53.3, 48.4; and 51.5, 48.6 | 1 million |
| Lists are prefetched at their next posting, not at their start | 31.1, 30.2 without rendering and feeds above 100 µs | 10 million |

| All together | Before | After |
|---|---|---|
| Feed at 10 million items, without the last change | 52.9 | 47.1 |
| Feed at 1 million items, likewise | 57.6 | 48.4 |
| The same in the 50 ms period at the 98th percentile | 98 | 84 |
| Text search at 10 million items | 21.9 | 21.7 |
| A storage node's feed, `BenchmarkQuery` with 3 million items | 25.9 | 20.4 |
| Searches in six routers' profiles, CPU seconds, one run after the other (`feeddb bench --items 300000 --nodes-per-region 3 --rate 1200 --duration 20s` on three cores) | 3.68 | 2.90 |
| Parsing in those profiles, which did not change | 0.55 | 0.52 |

The peak rate was not measured with and without these changes.

## Without gain

| Attempt | Result, µs |
|---|---|
| Prefetching rows 12 candidates ahead instead of all at once | 52.3 against 50.8 |
| Proposing entries by the bounds of their steps, so that an entry has 8 bytes (ad8c58e, removed by ba1b7f3) | 44.2 against 44.5, with 4 more candidates |
| A deeper first step, in two variants; later steps that follow the matches so far | Within 2% |
| Longer heads, by a quarter of the estimated build cost or three times the overflow cost | Within 1%, and more time in builds |
| Prefetching the output | 4.9 against 4.7 for rendering |
| One path for all integers below 10^8 | Rendering took 6% longer than with the shorter path below 10,000 |

## What stands in the way

Of a feed's time, finding and reading the lists with the exclusions is 40%, evaluating candidates 28% and rendering 13%. Each is a dozen short passes that serve every kind of query.
A third of the cost would probably need a second search, written with vectors for this one shape of query. It was not built, since it would duplicate the logic that exactness depends on.

Parsing a feed takes 3.2 µs with warm caches, with no function above a ninth of that. It was left alone, and so were merging and applying updates.
