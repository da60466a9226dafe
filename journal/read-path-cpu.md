# Where a router's CPU goes

## Problem

With long rounds of writes, routers limit the peak. [The roofline](roofline.md) allows about 45 us for a query and its five ops. 0.3.0 takes 180 us with 3 nodes a region
and about 260 us with 32, on 32-core virtual machines with 1 million items. **This work did not close that gap.** It found why the profile is flat, and what does not help.

The roofline's figures are counts multiplied by its constants. The shares are grouped from one profile of six routers.

| Step | Count for one query with 32 nodes | Roofline, us | Measured share at 36,000 queries/s | us, of 260 |
|---|---|---|---|---|
| The top tier's search and rendering | 700 cache lines, overlapped; 50 hits | 19 | 23% | 60 |
| The client's socket and TLS | 1 read, 1 write of 6 KB | 12 | 15% | 39 |
| Planning, sending and merging calls | 5.3 calls | 2 | 16% | 42 |
| The nodes' sockets and TLS | 0.4 writes, 0.4 reads, 4 KB of lists | 5 | 9% | 23 |
| Keeping the top tier current | | 2 | 9% | 23 |
| HTTP and authorization | | 1 | 8% | 21 |
| Parsing the query | 900 bytes | 2 | 4% | 10 |
| Five ops | | 2 | 4% | 10 |
| The event loop, the runtime and the rest | | 0 | 12% | 32 |

## Why every step takes several times its count

A C program on the same kind of machine, while others used it:

| Operation | Time |
|---|---|
| A dependent load within 512 KiB; 2 MiB | 6; 19 ns |
| Within 4 MiB; 128 MiB | 136; 230 ns |
| Moving a cache line between two virtual cores | 60 to 290 ns, and up to 900 ns on a busy host |

So the usable cache is about 2 MiB. A router at its peak has 100 requests in progress, with about 40 KB each, and the heads of eight languages. Nearly every first access
of a step is therefore a miss: a type assertion on a client's connection took 1% of the CPU.

## Changes

*Paired* means that half of the nodes of one cluster had the change. Each figure is one run.

| Change | Result | Kept |
|---|---|---|
| A scanner for usual JSON, with `jsontext` for the rest | Tokenizing fell from 4.0% of a router's profile to 1.2% | Yes. [It had been removed](event-loop.md#smaller-changes) when it saved less. A fuzz test compares the two |
| No allocation for an op's identity | It was a router's largest source of garbage, and 1.2 to 1.6% of its CPU with the hash | Yes |
| A second worker whenever the first does not sleep | Not measured alone | Yes |
| A timer slack of 1 us instead of 1 ms, where nodes outnumber 16 or more cores | With 1 ms, a worker lost 0.8 ms at each contended mutex. With 1 us, the runtime's monitor thread took 3.3% | 0.1 ms |
| Stopping a connection's expiry timer while no call is pending; finding a lookup's replica by its shard; fewer copies and shared counters for each call | Not measured alone | Yes |
| Huge pages for the Go heap, paired | Routers 1% less CPU, storage nodes 2% | No |
| Huge pages for the program's text, paired | 0%; 4% | No. It is within the noise |
| Profile-guided optimization from a profile of 102 nodes, paired | 2%; 3% | No |
| All three, paired | 0%; 1% | No |
| `GOGC=400`, paired | No difference | No |
| Writing the responses of a round together, paired | No difference locally, and 4% in an overload | No |
| One core for clients and one for nodes and the top tier (ef69d91, removed in 73d7055) | Side by side at 6,500 queries/s with 3 nodes: 200 us without it and 197 with it; after swapping their cores, 170 and 169 | No |
| One thread instead of two, side by side at 2,500 queries/s | 3% less in the last of three samples | No. One cannot carry the peak |

## Pauses of a busy router

At 30,000 queries/s with 32 nodes, the nodes replied within 4 ms at p99, but 2.7% of the answers were not good. One feed in a hundred waited 38 ms *after* its last reply.

- A long search of the top tier yielded every 0.2 ms, and then waited for a whole round of the event loop. If it ended unproven, no time was left for calls. It now runs for 1 ms in each round.
  In one pair of runs at each rate, good answers went from 97.2 to 99.2% at 36,000 queries/s, and from 74 to 82% at 54,000. At 45,000, with an execution trace, they fell from 89 to 85%.
- That trace showed the router 12 ms or more behind every 250 ms. All 32 nodes sent their updates of the top tier with one period, in phase. Each now has its own period.
  In one pair of runs at 42,000 queries/s, good answers went from 88.5 to 96.3%. The host withheld 0.5 cores in the first.

## Result

eb42475 on one 32-core machine, with TLS and 1 million items. One run each, of 10 s after 7 s of warmup. No answer was wrong, and **no run passed every gate**.

| Nodes a region | Queries/s | Good | Late | p99 ms | Router; storage cores | Good/s per core | Immediate writes, p99 ms |
|---|---|---|---|---|---|---|---|
| 3 | 60,000 | 99.6% | 0 | 24 | 12.0; 8.2 | 2,948 | 63 |
| 32 | 42,000 | 96.3% | 801 | 44 | 10.8; 10.3 | 1,925 | 75 |
| 32 | 60,000 | 79.7% | 1,599 | 48 | 12.1; 9.2 | 2,244 | 90 |

What stands in the way:

- A router takes 200 us for an offered query with 3 nodes, and 260 with 32. The peak then needs over 15 router cores.
- At 60,000 queries/s each router used 2.0 cores, although it had three processors and 5.5 cores of the machine were idle. The cause was [admission](admission-signals.md#a-saturated-router).
  Waking the third worker only for a backlog of 48 tasks changed nothing: 97.1% good at 42,000 queries/s, and 78.1% at 60,000. That was not committed.
- Routers still fall behind at times. At 42,000 queries/s, one feed in a hundred waits 21 ms in the socket, and one 30 ms after its last reply. A viewer's lookup takes 7 ms on its node at p99.
- Immediate writes wait in the same queues as reads.

## Second attempt

The aim was 110 us with 3 nodes a region. **It is missed:** one run at the peak gave 176 us, where the table above has 200. That run passed every gate, with a p99 of 6.9 ms and 3,319 good answers/s per core.

**The guess that the path is bound by the cache was mostly wrong.** A running router timed each step by its position in a run of equal steps, with rounds of 6 ms:

| Median, us | First | Second | Fourth | Eighth |
|---|---|---|---|---|
| Parsing a query | 13.2 | 9.8 | 10.0 | 10.3 |
| A feed's search and merge | 72 | 62 | 58 | 61 |
| Writing the response | 29 | 25 | 24 | 26 |

So running the queries of a batch, or of one head, together has little left to gain. The same parser in a warm loop took 3.7 us in one second and 7.1 in the next, presumably by what ran on the core's other hardware thread.
It executes 32,000 instructions for a query of 430 bytes. A busy machine thus halves the speed of warm code, and cold caches add another half.

*Paired* here means two routers of one region, one core each, that exchange their cores twice a second. A sample is 3 s of CPU time at 2,800 or 3,800 queries/s each, on a busy machine, and samples scatter by 5%.

| Change | CPU, relative | Kept |
|---|---|---|
| A query that is whole in its first read bypasses fasthttp's connection loop, and has no stack or buffers while it waits. Setting a write deadline no longer wakes a task | Paired, without the last part and with rounds of 8 ms: median 0.91, worst 1.09 of 9 samples | Yes |
| A background pass collapses resident ranges of the heap and the text to huge pages | Paired: median 0.955, worst 1.05 of 9 samples. 35 MiB more are resident | Yes. Done by hand, the text gave about 0.97 and the heap a further 0.94. Why the earlier trial showed 1% is unknown |
| Prefetching a resumed query's state, and a warm buffer for its hits (6d7121c9, removed by 1857693b) | Paired: median 0.99 of 12 samples | No |
| A JSON value that carries its kind, and keys that are matched without calls | 31,946 instructions for a feed against 31,827; 7% fewer for increments | No, and not committed |
| Rounds of 3 or 6 ms | Paired: 1.05 and 1.00 | No |

What remains, in us of 200, from one profile with 3 nodes: the tier's search 50, the client's socket and TLS 36, the nodes' sockets and TLS 31, planning and merging 20, parsing 12, HTTP 10, writes 9, upkeep of the tier 9, and the loop 7.
No function in Go has over 3%. I estimated a vectorized scan of a head at 5 us less, and a copy of the heads with current scores and rendered counters at 14 less, which concurrent updates would take back. Neither was built.

## Wrong guesses

Samples from the first five seconds of a load showed half of the later cost, which looked like a noisy host or a growing tier. The load generator was still opening connections.

Another guess was that the kernel puts both threads of a router on one core. They do wait 0.2 to 0.4 s a second in its run queue, but a C program
with the same pattern of wakeups never found its second thread on the first one's core.
