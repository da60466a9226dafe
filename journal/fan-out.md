# The cost of a call in a large region

## Problem

Each further storage node added 42 us of router CPU to a query at 1,000 queries/s; the target is 15 us. With 256 nodes a region, 93% of answers were good.

All figures are from `feeddb bench --items 200000 --nodes-per-region N --rate RATE --scenario parts` on 32-core virtual machines, in phases of 1.5 to 5 s.
Six routers share the rate. Hosts differ, so only rows of one table are comparable.

## Profile

us for one call with 32 nodes a region, kernel included:

| Part | 1,000 queries/s | 12,000 |
|---|---|---|
| Router: the socket write | 26.0 | 6.5 |
| Of that, waking the node | 15.2 | 2.7 |
| Router: reading and decoding the reply | 6.5 | 3.3 |
| Router: encoding and queueing the call | 3.3 | 1.9 |
| Router: choosing replicas and merging | 1.5 | 1.4 |
| Router: a 32nd of the rest | 14.4 | 4.5 |
| Storage node: the search | 30 | 16 |
| Storage node: sockets, scheduler and the rest | 83 | 22 |

The profile ruled out three ideas, which were not built. A shared encoding of the call could save 0.3 us. Fewer hits and lazy decoding
[exist already](scatter-gather.md), and leave about 1 us. Submitting all writes in one system call saves its entry, about 1 us, but neither TCP nor the wakeup.
Only fewer writes help.

## Designs

**Aggregators** (fe84ada, policy `aggregate`; removed in f9c5fbd). The first node of each group of 8 or 16 forwards the calls to the others, and holds
their replies for up to 2 ms to return them together. It merges nothing, so each reply is still one node's, and coverage is computed as before.
Hedges and failovers go directly, as do all calls once the aggregator is silent for 4 ms.

**Batches** (39b8530; policy `no_batching` turns them off). A query's round of calls waits for other queries. With *pacing*, batches are an interval apart, and a query
after a quiet interval does not wait. With a *window*, the first query always waits the whole interval.

Medians of three alternating runs with 32 nodes a region. Storage includes the nodes' idle CPU. The slope is the router CPU for each node beyond 3.

| Queries/s | Design | Router us | Slope | Storage us | Total us | p50 ms | Good |
|---|---|---|---|---|---|---|---|
| 1,000 | Direct | 1,267 | 31 | 3,390 | 4,619 | 2.5 | 100% |
| | Aggregators | 702 | **12** | 4,478 | 5,180 | 2.0 | 100% |
| | Pacing, 4 ms | 1,108 | 26 | 3,002 | 4,108 | 3.2 | 100% |
| | Pacing, 8 ms | 1,021 | 23 | 2,664 | **3,680** | 5.9 | 100% |
| | Window, 4 ms | 1,008 | 22 | 2,673 | 3,726 | 6.2 | 100% |
| 4,000 | Direct | 1,033 | 27 | 2,335 | 3,368 | 3.3 | 100% |
| | Aggregators | 537 | **9** | 3,134 | 3,668 | 2.9 | 100% |
| | Pacing, 4 ms | 687 | 15 | 1,679 | 2,364 | 5.6 | 100% |
| | Pacing, 8 ms | 546 | 10 | 1,322 | **1,856** | 8.8 | 100% |
| | Window, 4 ms | 598 | 12 | 1,410 | 2,003 | 7.0 | 100% |
| 12,000 | Direct | 574 | 13 | 1,314 | 1,895 | 8.1 | 99.3 to 99.99% |
| | Aggregators | 495 | 11 | 1,445 | 1,942 | 21.9 | **65 to 83%** |
| | Pacing, 4 ms | 494 | 11 | 1,100 | 1,594 | 10.0 | 99.99 to 100% |
| | Pacing, 8 ms | 420 | **8** | 966 | **1,385** | 13.0 | 95.5 to 99.99% |
| | Window, 4 ms | 451 | 9 | 1,008 | 1,459 | 10.5 | 99.7 to 100% |

Only aggregators meet the router target at 1,000 queries/s, and they do it by moving the writes to storage nodes. The total rises by up to 12%, and
near capacity they lose answers, presumably because one node in eight has a router's work on top of its own. With 256 nodes at 200 queries/s they halved router CPU
(10.3 to 4.8 ms) and the median latency (13 to 7 ms), at the same total.

We expected them to win with many routers, whose calls they put on one connection. With 16 routers a region at 8,000 queries/s, in one run, they did not: 3,024 us and
86% good, against 2,844 us and 97%. With 1% stalls at 64 nodes and 1,500 queries/s both designs gave 100% complete answers, with 2.4% and 1.2% hedges.
A dead aggregator was not tested.

Pacing was kept, at 6 ms, because it removes cost and a lone query never waits. Its price is about 4 ms of median latency in a busy region of 32 nodes.

## At 64 nodes

- The event loop flushed after 1 ms of work, which split a batch into several writes. A round that has output for many sockets now lasts longer (b388521).
  With 64 nodes at 6,000 queries/s, router CPU fell from 1,144, 1,101 and 1,112 us to 928, 785 and 845, and good answers rose from 63, 86 and 91% to 99.9, 99.9 and 96.5%.
- **[Solved later](congestion.md):** in the same runs, the preceding phase at 4,000 queries/s had only 0 to 28% good answers, at twice the CPU for each query. Unbatched calls would overload
  the machine at that rate. The guess was that queries with a slow lookup skip their batch, which keeps lookups slow. Making them wait (6dbfd4b, reverted in fbbd80b)
  did not help in one run on a busy host: 0.1% good at 4,000 and 71% at 6,000.

## The failures with 256 nodes

Nearly all failures with 256 nodes fell in the first 200 ms of a phase, when the benchmark requested `/metrics` from 768 processes at once.
It now reads local storage nodes from `/proc` (bf5413a). Good answers at 200 queries/s went from 89 to 93% in three runs to 99.3 to 99.8% in six, on another host.
The one to three failures a run that remain were not traced. At that rate nothing is batched, and a query takes about 9 ms of one router thread.
On a slow host it took 15 ms, and 95% were good.

## Result

Medians of three alternating runs of 1.5 s, before (bf5413a) and after (fbbd80b). One run of bf5413a was stopped before 64 nodes.

| Queries/s | Nodes | Router us | Storage us | Slope | Good after; p99 ms |
|---|---|---|---|---|---|
| 1,000 | 3 | 392 to 429 | 453 to 497 | | 100%; 4.4 |
| | 8 | 649 to 596 | 1,150 to 1,064 | 51 to 33 | 100%; 4.3 |
| | 32 | 1,286 to 1,101 | 3,572 to 2,949 | 31 to **23** | 100%; 10.0 |
| | 64 | 2,405 to 1,942 | 8,780 to 7,278 | 33 to 25 | 100%; 13.4 |
| 4,000 | 3 | 259 to 285 | 320 to 353 | | 100%; 5.0 |
| | 8 | 435 to 432 | 787 to 701 | 35 to 29 | 100%; 6.6 |
| | 32 | 953 to 592 | 2,541 to 1,488 | 24 to **11** | 100%; 14.3 |
| 12,000 | 3 | 193 to 196 | 261 to 273 | | 100%; 4.4 |
| | 8 | 297 to 238 | 618 to 441 | 21 to 8 | 100%; 8.9 |
| | 32 | 567 to 420 | 1,318 to 1,016 | 13 to **8** | 97.0 to 100% (before: 88 to 99%); 24.5 |

With 32 nodes the target is met from about 670 queries/s a router, and missed at 170. In the last row the host withheld up to 3 cores.
The phases without queries were left out of the scenario to shorten the runs.
