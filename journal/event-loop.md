# Threads, wakeups and the router's event loop

## Problem

At 39,000 good answers/s, a profile of the whole machine with its kernel gave routers 188 us a query and storage nodes 370. The profile was flat,
and 16% of the cores were idle while `vmstat` showed 78 runnable threads. A query crossed about twenty goroutines, and most handoffs woke a thread.

All figures are single phases of 3.5 to 4 s on 32-core virtual machines, with 1 or 2 million items unless stated. Hosts differed by more than most
changes, so only rows of one table are comparable. "Paired" means that some nodes of one cluster had the change and the others did not.

## Fewer threads, with no change of code

At 25,000 queries/s:

| GOMAXPROCS of routers, storage nodes | Server cores | p99 ms |
|---|---|---|
| 6, 6 (before and after the others) | 19.7, 19.4 | 10.5, 8.9 |
| 6, 6, with routers and storage nodes on separate cores | 18.0 | 7.0 |
| 2, 3 | 16.7 | 7.5 |
| 2, 2 | 16.8 | 20.9 |
| 1, 2 | 15.8 | 40.5 |
| 1, 2, each process pinned | 13.1 | 15.4 |

So a third of the CPU was the cost of moving work between threads. One processor cannot carry a router's peak, so the code had to use one thread when it can, and more when it must.

## Designs

| Option | Verdict |
|---|---|
| A private poller that wakes the existing goroutines once a tick | Not built. At low load it adds a handoff to every event |
| A callback server with its own HTTP parser | Not built. It would replace fasthttp and `crypto/tls` |
| Connections as coroutines (`iter.Pull`) of one loop | Built (c02e062). The libraries run unchanged |

The same commit runs a storage node's queries on the goroutine that read them. Cores for routers and storage nodes:

| Queries/s, GOMAXPROCS | Before | After |
|---|---|---|
| 3,000, 6 and 6 | 2.67, 4.74 | 1.61, 3.93 |
| 25,000, 2 and 3 | 5.12, 11.35 | 4.27, 10.83 |

## When a round starts: two wrong guesses

1. With a round each millisecond, and a second worker only after a round overran, a router could not pass 1.1 cores. Replies also just missed the
   next round, so each hop took two.
2. Sleeping 1 ms after each round (378918f) was meant to let replies make the next one. Instead batches grew until storage nodes needed longer than
   the sleep. p50 was 12 to 15 ms at 50,000 queries/s and 17 at 60,000, with 8 cores idle.
3. Kept (eaa2d55): a fixed period, with as many workers as the previous round needed. At 50,000 queries/s:

| Period | p50, p99 ms | Server cores |
|---|---|---|
| 0.7 ms | 5.3, 10.7 | 18.1 |
| 1 ms (with the shorter time slice) | 6.2, 10.4 | 17.5 |
| 1.4 ms | 7.9, 12.9 | 17.5 |

The default is 0.75 ms, because write latency is the tightest gate.

## A collapse under backlog

With 10 million items at 60,000 queries/s, the median was good but 0.1 to 7% of the answers were not. Sampling every node twice a second showed single
routers timing out for 150 ms while their storage nodes had no queue. The loop had one queue, and a peer's reader took at most 256 KiB, or 5 ms
of replies, in a turn. Once a pass over the queue took longer, replies fell behind while new requests were still admitted. Work in progress now goes
first. On one quiet host, 45 s before that change had 442 late answers and 125 blank feeds; 40 s after it had none. That run also had the
shorter period and time slice, and pushes every 2.5 ms instead of 4, which together took write p99 from 32.2 to 28.1 ms.

## Workers that are alike

Only the first worker polled and woke the others, at the start of its round and by the work of the previous one. The others gave their core to any other process after each round, and each flushed by itself.
Now any worker polls, a round and its flushes are shared, and a worker is added whenever the queues hold over 0.75 ms of work for each.

I expected that to lift the routers' limit of 2.0 cores. It did not: [admission](admission-signals.md#a-saturated-router) was the cause. Together with [suspended queries](read-path-cpu.md#second-attempt), three alternating runs at the peak gave
76% good answers (73% in the worst run) instead of 63% (62%), and 2,079 a core (2,000) instead of 1,741 (1,708). Two of the three newer runs were profiled. The workers were not measured alone.

Independent loops, each with its own connections, were not built. The nodes' connections would still be shared, so most requests would cross threads twice. And a thread that waits for a core would delay all of its clients, where now it delays one task.

Whether a router scales beyond four cores is open. One that was offered 8,500 queries/s for each core, with 3 nodes, gave the figures below, in one run of 4 s each. The host's steal rose with the cores, and so hides the answer.

| Cores | Used | Good answers/s | Refusals/s | Cores that the host took from the machine |
|---|---|---|---|---|
| 2 | 1.9 | 6,300 | 10,600 | 1.1 |
| 4 | 3.6 | 11,400 | 22,700 | 3.3 |
| 6 | 4.9 | 12,100 | 39,000 | 5.3 |

Builds of segments and heads take up to half of a router for 20 to 100 ms. Letting them sleep for 2 ms at each yield while all workers were behind (2694e854) did not help.
Of 700 ticks, two routers side by side at 70% of one core had 21, 26 and 27 with a mean wait above 8 ms, against 13, 8 and 33 without it. Searches are slower until a build ends, which may take back the gain. It was removed.

## Smaller changes

| Change | Result | Kept |
|---|---|---|
| A scanner for usual JSON, with `jsontext` for the rest | Parsing a feed 3.0 to 2.2 us, 100 increments 53 to 39 us (medians of three, warm) | Until 93a9ce1. It saved 1.5 us of the 800 us of server CPU for a query and its five ops, for 160 lines and a second definition of valid JSON |
| Go heap on huge pages | Routers 7% less CPU, paired; 9 MB more memory a node | Until 8ba1bb8: [their faults made answers late](late-answers.md#causes). Now [collapsed in the background](read-path-cpu.md#second-attempt) |
| Routers on their own third of the cores | On a host that withheld 3 to 4 cores, at 45,000 queries/s: 100% good instead of 96% | Yes |
| GOMAXPROCS 2 for routers instead of 3; 4 for storage nodes instead of 6 | About 6% and 3% less CPU, paired | Yes |
| GOMAXPROCS 3 for storage nodes | About 10% less CPU, paired, but 88% good instead of 93 to 96% in overload | No |
| GOMAXPROCS 1 on two cores | The highest passing rate rose from 469 to 938 queries/s (one search each, all nodes) | For storage nodes |
| Pinning each process | 16% less CPU, but a worse tail: a burst cannot borrow a core | No |
| A 0.3 ms time slice | Slowest answer 75 ms instead of 127 to 156 in one overloaded phase; no difference in longer ones | Yes, on weak evidence |
| 128 MiB of ballast in routers | [Timed below](#the-ballast). `GOGC=400` had lowered p99 from 13.2 to 11.6 ms | Yes |
| Running each stage for a whole batch before the next, for the instruction cache | 2 to 7% less router CPU at 1 ms, 15% more at 2 ms: noise | No |
| Profile-guided optimization, from a two-core profile | No difference for routers, paired | No |
| A long timer slack for the runtime's monitor thread only | No difference | No |

Pacing each connection ([transport.md](transport.md)) became redundant, and 2bdccf8 removed it.

## The ballast

A router's live heap is a few MiB, and it allocates about 9 KB for a query and its five ops. In each of three regions, one router with the ballast
and one without took turns at 2,000 feeds and 10,000 increments, one request at a time, on a busy 2-core machine:

| Three pairs | With the ballast | Without |
|---|---|---|
| Router CPU for a query and its ops | 335, 389, 527 us | 342, 386, 509 us |
| Garbage collections | 0, 0, 0 | 3, 5, 3 |
| Their stop-the-world pauses, in all | 0 | 3, 13, 8 ms |
| Resident memory at the end | 57, 57, 56 MiB | 48, 47, 48 MiB |

The ballast saves no measurable CPU. It stays for the tail: without it a router at 4,000 queries/s would collect about seven times a second,
and with it, by the allocation rate, every four seconds. Garbage then takes up to 128 MiB more. The effect on p99 could not be measured on that machine.

## A bug

A query that misses the list cache hands its connection to a new reader before it waits for the disk. The first version also did that from a pool worker,
which started a second reader and crashed two storage nodes at 60,000 queries/s. bbd5a74 fixed it.
