# Live heads

## Problem

A router took 147 us for a query and its ops, and a fifth of that searched the top tier for feeds. [Two passes](top-tier-search-cost.md) over that search had gained 20%.
It read immutable heads, then the row of each candidate, then the memtables, and each flush rebuilt all heads. [The manual](../docs/internals/top-tier.md#live-heads) describes what replaced it.

## Options

| Option | Verdict |
|---|---|
| Scan a head's columns with vector instructions | Not built. A feed's depth of 970 entries is 3,900 table lookups, against 310 postings |
| Put bounds and id keys into the postings of the immutable heads | Not built. It keeps the rows, the delta, the memtables and the builds, which were half of the cost |
| Lists in the order of exact scores | Not built. At the peak about 20,000 changes a second would each move four postings |
| A head that writes update: present scores, and lists in the order of bounds with a little headroom | Built |
| The same with rendered counters | Not built. By the profile it saves 1.1% of a router, and its updates take back half of that |

It is a second search, which the earlier entry had rejected because exactness would be written twice. It is small because it may give up: any plan, page or state that it does not cover is left to the general search.
It depends on neither segments nor memtables, only on a log of written slots. A test lists the fields of a plan, so that a new one cannot be ignored by accident.

## Each step

`BenchmarkTopTier` with 10 million items and `-evict 1048576`, which runs the old search beside the new one on other cores of a busy machine. Each row is one run, in microseconds for a feed.
The benchmark does not combine the increments of one item as the nodes' updates do, so it overstates the upkeep.

| Step | Old search | Live head | Of which upkeep |
|---|---|---|---|
| First version | 34.8 | 44.7 | 14.6 |
| The merge in assembly; blocks found by slot, not by a map, with overlapped misses; the heap in huge pages as in a router | 35.1 | 30.7 | 8.0 |
| A 2 KiB filter of the terms of the best 1,536 entities. The other lists are opened only if the page may end below those | 29.4 | 23.9 | 7.3 |

- The first version lost. Its tournament was meant to have no branches, but Go compiles `max` to a branch if an address depends on the result. That cost 4 us.
- A long head has a posting for most of a viewer's follows, nearly all out of reach, and each cost two cache misses. On this machine an overlapped miss costs about 25 ns, so cache lines are the measure of a search.
- A fixed headroom of 1/16 failed where scores are dense: 500 entities lay within it, and every search gave up. It now is the range of 40 entities at the depth where searches end.

## Result

A router takes **0.92 of its CPU** with live heads, in [paired runs](router-cost.md#method). In its profile a feed's search and the builds fell from about 22% to 13%, of which 2 to 3 are upkeep.
Opening the lists is the largest part that remains, 5% of a router at the peak, and nearly all of that is cache misses.
The heads of the standard workload take 31 MiB.

Other queries were compared in one paired sweep with 3 nodes. `time-window`, `following`, `rare-topics`, `page-after` and `limit-500` were within 12% either way, but `heavy-viewer` cost more:
its merges gave up after 16,000 postings, and the general search then started again. A plan that excludes more ids than that now skips the head.
In one paired run in each order it took 1.06 and 1.07 of the CPU without live heads before that, and 0.91 and 0.97 after.
