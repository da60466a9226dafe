# When every write is immediate

## Problem

Programs written for 0.3.0 send every batch as `immediate`. With `--scenario immediate-writes --rate 12000` and 32 nodes a region, their p99 had tripled.
Three alternating runs on 32 quiet cores, with 600,000 items:

| | Write p99 in region a, ms | Storage cores, of 15 | Their wait for a core, s/s |
|---|---|---|---|
| `7d378a79`, before viewer copies | 57, 137, 53 | 11.1, 11.5, 11.2 | 31, 34, 31 |
| `873b714b` | 224, 156, 161 | 12.9, 12.1, 12.1 | 51, 39, 38 |

A batch waits for the slowest of 62 nodes, so the fullest core decides, and one more core's worth of work filled it.

## The viewer copy fed on its own delay

- **A late copy caused a fence.** The origin asked once, when the second log had confirmed, whether the copy had the write. If not, the router called the copy, which pulled again with proofs. That costs several confirmations, and made the next copy late.
  The reply now waits in the write gate for a copy that is pulling, for at most 50 ms, and asks then. A dead or paused copy delays only the writes of that time.
- **The end of a write woke the copy again,** for whatever other regions had pushed since. Only a copy that has not confirmed the write is woken now.

The condition for the answer "confirmed" is unchanged, so the simulation runs the same check. It has no write gate, so two tests of the outbox cover the wait.

## Rounds

A node gets 1.8 calls in 9 ms at this rate, and rounds began at 2. They had [lost earlier](node-write-path.md#where-the-targets-stand), on a host with more spare time.
Three clusters with 400,000 items ran each variant for 3 s. All have the changes above and [time slices of 3 ms](background-work.md), which were not separated from them.

| Variant | Write p50 in region a, ms | p99 | Router cores | Storage cores |
|---|---|---|---|---|
| No rounds | 33, 27, 28 | 94, 41, 41 | 6.1, 5.1, 4.9 | 11.9, 11.6, 11.6 |
| **Rounds of 9 ms, now from 1.2 calls** | 29, 28, 28 | 43, 38, 36 | 4.6, 4.1, 4.2 | 10.4, 9.9, 10.2 |
| Rounds of 6 ms, and the origin's commit after 4 ms instead of 8 | 30, 29, 29 | 41, 82, 43 | 4.6, 4.4, 4.4 | 11.6, 11.4, 11.5 |
| That commit alone | 30, 30, 30 | 48, 46, 45 | 4.6, 4.6, 4.6 | 12.1, 11.9, 11.9 |
| A node polls at most once in 1 ms | 29, 28, 32 | 41, 41, 47 | 4.5, 4.2, 4.4 | 12.0, 11.6, 12.1 |
| No wait for the copy at all, as a bound | 26, 23, 26 | 38, 38, 39 | 4.7, 4.3, 4.6 | 11.5, 10.6, 11.3 |
| Rounds of 9 ms, with three of the generator's cores given to storage | 28, 29, 28 | 59, 60, 33 | 4.4, 4.7, 4.0 | 10.5, 11.0, 10.3 |

The first row ran first, while top tiers may still have been loading, which overstates its routers. So the gain of rounds is the 1.4 storage cores, and about 0.3 on the routers.

"Reuse the goroutines of a mirror's pulls" took the pulls and the growth of stacks from 5.1, 4.8 and 4.5% of a node to 3.9, 4.3 and 4.2%, on six busy cores. The next commit removes it.

## Result

Three alternating runs of 6 s on 32 quiet cores, with 400,000 items. The second commit also has other changes. Every answer was good in its runs.

| | Write p99 in the worst region, ms | Router + storage cores | Good/s per core |
|---|---|---|---|
| `873b714b` | 189, 93, 70 | 6.1 + 12.1, 5.1 + 11.7, 4.6 + 11.5 | 660, 710, 750 |
| `f94b1712` | 54, 54, 54 | 4.8 + 10.4, 3.9 + 9.2, 4.6 + 9.7 | 791, 917, 838 |

The same pairs ran the standard workload at 60,000 queries/s, with 3 nodes a region, 500,000 items and 5 s. The `immediate` p99 was 38, 42 and 34 ms before, and 40, 48 and 35 after, so its earlier 76 ms did not recur in either.
Five of those runs passed every gate. In the one with 48 ms, region b's writes were slow throughout and 1,137 queries were refused. That was not traced.

## What stands in the way

**The gate of 32 ms is missed, and so is 1.3 times 0.3.0 per core at this rate:** 0.3.0 gave 778 good answers a second for each core, on another host. The best rate was not searched.
The round trip, a commit and a round take 22 ms, and a batch's slowest node must do its seven wakeups in the other 10.
A node without rounds switches context 940 times a second, and its profile is flat: sockets and their handlers 31%, the scheduler 17%, commits 13%, applying 7%, the viewer copy 5%, top tiers 4%.
Only [logging a whole batch on a few nodes](write-classes.md#options) would remove most of those wakeups.
