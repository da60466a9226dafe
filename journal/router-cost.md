# A router's cost, third attempt

## Problem

At the peak a router took 147 us for a query and its five ops with 32 nodes a region, and 180 us with 3, against about 45 in [the roofline](roofline.md). The aim was half.
**It is missed: the changes below gain 9 to 14%.** [Two earlier attempts](read-path-cpu.md) had tried the small changes.

## Method

*Paired* means two routers of one region with 32 nodes and TLS, with one core each, which they exchange twice a second. A sample is the ratio of their CPU time for a query over 2 s, at about 3,000 queries/s each,
on a busy machine. With equal builds one router of the two can cost up to 5% more, so a pair is run in both orders. Profiles are from `perf`, and include the kernel.

## Where the time went

One router on two cores at 10,000 queries/s and 50,000 ops/s, with 32 nodes and 1.5 million items, before the changes. It took 166 us a query.

| Part | Roofline, us | Share | us |
|---|---|---|---|
| The top tier's search for feeds, with rendering | 15 | 20% | 34 |
| The same for text | 1 | 4% | 7 |
| Its updates, and its builds of segments and heads. At the peak a router gets five times these updates | 2 | 4% | 7 |
| Clients' sockets: a write and a read in the kernel | 10 | 13% | 21 |
| Their TLS | 2 | 4% | 7 |
| Nodes' sockets and TLS | 5 | 10% | 17 |
| Planning calls, frames, replies and merges | 2 | 16% | 27 |
| Parsing the query | 2 | 6% | 10 |
| Parsing, encoding and routing five ops | 2 | 6% | 11 |
| HTTP, authorization and copying the answer | 1 | 7% | 12 |
| The event loop, its polls and the scheduler | 0 | 7% | 11 |
| Allocation and garbage collection | 0 | 1% | 2 |

## Each change

| Change | CPU, relative | Kept |
|---|---|---|
| [Live heads](live-heads.md) | Paired, 7 samples in each order: medians 0.957 and 0.893, worst 0.977 | Yes |
| The plain replies of a scatter are merged before the read adopts them, as one call | Paired, with only searches and no top tier, 3 samples in each order: median 0.96, worst 1.015. Under the standard workload it is within the noise, and 0.3 to 0.7% by the profile | Yes. The more items, the more nodes have hits |
| A JSON scanner in one loop, keys matched in their usual order, short decimals without `strconv` | 600,000 instructions for 100 increments instead of 704,000, which `valgrind` counts exactly. Parsing a query fell from 4.9 to 4.5% of a router that was itself a sixth cheaper, in one pair of profiles | Yes |
| Predicting from its words' counts that the tier cannot prove a text, and skipping that search ("Skip the top tier for texts that it is unlikely to prove") | Paired, 7 samples in each order: 1.057 and 0.958. The profile's share did not fall | No. The hopeless searches were the cheap ones |
| Profile-guided optimization, from routers and nodes | Paired, 6 samples in one order: 1.006 | No |
| Batches of 2 ms and frames in a region of 3 nodes | Paired, 4 samples in one order: 1.004 | No, and not committed |
| Unrolled operations on sets of shards | 45 ns for four of them instead of 49 | No, and not committed |

## Result

Three alternating runs of each commit on a quiet 32-core machine, at 60,000 queries/s with 3 nodes a region and 2 million items, 8 s each. The later commit also has the viewer copy and other changes of the storage nodes.
Every answer was good. Each cell has the median and the worst run.

| | 7d378a79 | After |
|---|---|---|
| Router cores | 10.9; 10.95 | 9.9; 10.1 |
| Storage cores | 7.9; 8.3 | 8.4; 8.6 |
| Good answers/s per core | 3,188; 3,109 | 3,267; 3,248 |
| Query p99, ms | 9.1; 12.7 | 10.5; 11.0 |
| `immediate` writes in the worst region, p99 ms | 39; 48 | 50; 59 |

The gate of `immediate` writes failed in one run before and in all three after. The cause was not found. With 32 nodes at 12,000 queries/s, the routers took 3.0 cores instead of 3.5 in one pair of runs.

## What stands in the way

- A quarter of the time is in the kernel, for the one read and one write that HTTP/1.1 needs for a request, and for one of each for every node and batch.
- The rest is bound by memory, not by instructions. Profile-guided optimization gains nothing, and small functions that first touch a request's state lead the flat profile. A query moves about 60 KB through
  a cache of 1 MiB, and waits 10 ms for its lists, so its own state and its connection's are always cold. No Go function has over 2.5%.

## Searches that the top tier does not prove

No more are proven than before. [The model](top-tier.md#designs-modelled-first) and [the count of rules](top-tier-rules.md#the-most-that-rules-can-gain) bound what the default memory can give under the standard workload:
32% are proven now, 35% with a perfect choice of 50,000 rules, and 41% with a copy of a million items. A complete list of every rare word is the same trade, since a word and a language recur too rarely. So only the merge was made cheaper.

## More routers

32 nodes a region, 12,000 queries/s and 600,000 items, on a quiet 32-core machine. Each row is one run of 7 s, after 22 s of warmup with 8 routers.

| Routers a region | Router; storage cores at 7d378a79 | Good | After | Good |
|---|---|---|---|---|
| 2 | 3.5; 5.0 | 100% | 3.0; 4.8 | 100% |
| 8 | 8.3; 8.7 | 98.1% | 7.6; 7.7 | 99.96% |

**The target of 1.5 times is missed: it is 1.96.** An earlier run with 29% good answers probably measured 24 routers that were still loading their copies.

With 500 queries/s each, the routers did not batch their reads, since each judged by its own rate. A node wakes once for all of them, so they now judge by half of the region's. That raises the median from 3 to 8 ms.

A further router costs about 0.26 cores itself and 0.16 on the nodes. Applying the top tier's updates is 4% of such a router, and building them under 2% of the nodes. The rest follows round trips, of which it makes about 2,600 a second by count:
1,900 frames of queries, 400 of writes, 140 polls and 140 probes. Every scatter needs a frame for each node, and at this rate few share one. Batches of 16 ms would save a sixth of the round trips, for 4 ms more.
Only sending a region's scatters through one or two of its routers would remove the growth. Neither was built.

## The load generator

It takes 4.5 cores at the peak, before and after. A table for the logarithm and a filter of the viewer's follows took the check of a feed from 6.4 to 4.3 us
(`BenchmarkDecodeAndCheckFeed`, medians of five alternating runs; worst 7.3 and 5.7), which is 3% of the generator and within the noise of a whole run.
A quarter of it is the kernel, a sixth the checks, and no other part has a tenth.
