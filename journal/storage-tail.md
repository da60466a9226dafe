# The tail of storage nodes at the peak

## Problem

With 10 million items and 60 s at 60,000 queries/s, the p99 of writes was 0.4 to 1 s, against 70 ms in runs of 8 s with 1 million.
The [time table](time-table.md) guessed that some cores were full while others idled.

## Method

A temporary build logged every commit, apply and timer that took over 30 ms, every checkpoint, and each node that a router left out of a frame.
A script sampled each core's idle time, and `perf` attributed each second of a core to a kind of work.

Most steps were taken on a model of an eighth of the peak, on 7 cores of a machine that others used too: 4 nodes a region with the intervals of 32, six nodes on a core,
1.25 million items and 7,500 queries/s. Each node thus had the data and the writes of the peak. The model had the same tail: a p99 of 440 ms for `immediate` writes.

## What makes a write take 400 ms

**A full core, and nothing else.** Stalls hit all six nodes of a core together, with or without a checkpoint. The disk was not the cause: the same nodes' applies were slow too, and the other core's commits were not.
A node has one processor, and polls for input only when it has nothing left to run. On a full core one such cycle takes 30 to 60 ms, and a write passes about eight:
its arrival, the push, the partner's previous commit and its own with two requests each, the confirmation. With the core half idle, the model passed every gate, with a p99 of 23 ms.

The table's 339 ms for "a node's part" also counted the warm-up, in which the routers load their top tiers.

So the question is what fills a core whose mean load is 75%:

| Cause | Evidence | Change |
|---|---|---|
| Seven nodes on six of the 15 cores, and the nodes of popular items | Those cores were 83 to 91% busy and the others 71 to 78%. Nodes used 0.10 to 0.17 cores on average, and up to 0.28 for seconds | None. [Exchanging nodes by their load](core-assignment.md#exchanging-nodes-by-their-load) gained nothing |
| The import's write buffers | Checkpoints were 14% of the nodes' CPU in the first 24 s, nearly all of it viewers' sets. A steady checkpoint is 2% | A node without entries or queries for 200 ms saves a large buffer at once, at full speed |
| A checkpoint's share of a fifth of a core | Two of them fill a core that is 60% busy | After a slice whose yield shows that other work is waiting, the pause is 11 ms instead of 1 |
| Routers called a slow node singly | Routers left a node out of a batch up to 2,600 times a second, as having a long tail or packet loss. Sockets and queries then took 25 to 30% of the model's core instead of 19%, so a core that had once been full stayed so | A busy or refusing router keeps such a node in its frames. Replies out of order count as packet loss only if the node answered quickly |
| Resent adds | One op in 100 is sent twice. Its hidden version invalidated the viewer's cached list: 6% of lookups missed, for 4.4% of the CPU and a second reply for each frame | The list stays valid unless a remove of that element could win |
| Growing the stacks of short-lived goroutines | 2.2% of the CPU | One step at the goroutine's start, which left 0.6% |

The shares in that table are from single profiles of the model, whose CPU time varied by a third with the machine's other users.

The model then alternated a build without the idle checkpoint, the longer pause and the stack's growth with one that has all three: 600,000 items, 6,000 queries/s, 24 s.
The three were not measured apart, and the changes to frames and to resent adds have no alternating runs.

| Three runs each | Storage cores | Good | `immediate` p99 in region a, ms |
|---|---|---|---|
| Without | 1.11, 1.60, 1.88 | 100, 98.6, 67.3% | 29, 262, 1,634 |
| With | 0.96, 1.14, 1.10 | 99.998, 99.8, 98.2% | 31, 86, 127 |

Only the idle checkpoint and the longer pause have run with 10 million items on 32 cores, once. That run had 68.5% good answers, 11.4 storage cores and a write p99 of 0.9 s, so they do not suffice.

The first version of the rule for resent adds was wrong, and its randomized test found that at seed 69: the cache forgot a remove that had lost to a later add,
and the resent copy then lowered that add below it. Such removes now raise the list's bound.

## Admission

At the peak, 82% of the refusals came from a router that considered itself saturated while its cores were 78% busy. It predicts a read's latency from the reads in progress,
and a batch of 16 ms holds half of the 30 ms that it allows. In the model of `batchedrouter_test.go`, with batches of 16 ms:

| Part of the interval that is added to the limit | Good at a load of 0.97 | 1.05 | 1.25 | 2 | Late at 1.25 |
|---|---|---|---|---|---|
| None | 95.7% | 87.6% | 71.5% | 38.5% | 0.1% |
| A quarter | 95.7% | 86.8% | 71.5% | 38.6% | 0.4% |
| **Half** | 96.8% | 89.1% | 72.9% | 38.6% | 0.4% |
| Three quarters | 97.2% | 89.5% | 69.8% | 37.8% | 3.9% |

I had expected the limit to explain the idle fifth. It explains 1.5 points.

## No gain

Clusters of 32 nodes a region on 32 cores, with 1.5 million items at 55,000 queries/s, changed their variant every 3 s. Each cell has a variant's three phases.

| Variant | Good | `immediate` p50 in region a, ms | p99 | Storage cores |
|---|---|---|---|---|
| First cluster, as it is | 95, 98, 96% | 25, 24, 24 | 131, 92, 112 | 11.0, 10.5, 11.7 |
| A router runs immediate writes and their replies ahead of a batch's reads | 94, 87, 98% | 21, 32, 24 | 463, 546, 94 | 10.1, 11.8, 11.8 |
| That, and new requests alternate with those reads | 93, 93, 98% | 24, 22, 22 | 125, 95, 55 | 11.9, 11.2, 10.7 |
| Second cluster, like the second row | 94, 86, 96% | 27, 34, 24 | 61, 436, 64 | 10.9, 12.9, 10.8 |
| Nodes in `SCHED_NORMAL` | 94, 86, 92% | 25, 39, 27 | 66, 122, 69 | 11.2, 12.9, 11.3 |
| A node polls for input every 0.4 ms within a frame | 91, 83, 94% | 27, 38, 27 | 133, 226, 73 | 11.0, 12.6, 12.1 |
| Batches of 8 ms instead of 16 | 93, 86, 87% | 27, 38, 38 | 70, 306, 113 | 11.8, 12.2, 13.2 |

The second and third rows are the commit "Run immediate writes ahead of a batch's reads in a router", which "Remove the urgent queue of the event loop" removes. No order of work helps while the cores are this full.

`immediate-writes` at 12,000 queries/s, with no steal and all answers good but two:

| Rounds | Storage cores | Router cores | Write p50 in region a, ms | p99 |
|---|---|---|---|---|
| None, as it is | 11.8, 11.7, 11.8 | 4.1, 4.3, 4.2 | 28, 29, 28 | 52, 177, 45 |
| 4 ms | 11.3, 11.2, 11.2 | 4.2, 4.2, 4.1 | 30, 28, 28 | 138, 44, 62 |
| 6 ms | 11.5, 10.9, 10.7 | 4.7, 4.1, 4.1 | 36, 28, 27 | 125, 47, 43 |
| 9 ms | 11.4, 11.3, 10.3 | 6.0, 4.2, 4.0 | 36, 32, 29 | 66, 58, 43 |

That is 750 good answers/s per core, against 697 for 88cf0e3 on another host, and no variant meets the gate of 32 ms. A batch calls 31 nodes and waits for the slowest, on cores that are 78% busy.
Sockets, commits and the scheduler were 62% of the nodes' CPU in an earlier run, and applying the ops 7%.

## What is left of a node's cost

Of the model's CPU in a steady state, with the viewer copy: applying entries 17%, sockets and TLS 16%, queries 15% (about 20% at the real peak, which has three times the searches for each node),
the viewer copy 7%, commits with the kernel's workers 7%, the Go scheduler and the event loop 7%, admitting and replicating writes 6%, the top tier's updates 3%, and background work 5%.

No function has over 1.6%. Allocation is 3% in over 30 places, prefetching 7% in as many, and a node sends 100 replication messages a second where its rounds and single writes need about 90.
The counts are thus near those of the design, and each step costs two to three times the [roofline](roofline.md)'s estimate, because six nodes share a core and its cache.
A shorter encoding of a scatter's queries and empty replies could save at most the 1.5% that they take, so it was not built.

## Growth

One run each on 32 cores with no steal, starting with cold top tiers. In each the 15 storage cores were full.

| Nodes a region; queries/s | Good | Router; storage cores | Sockets | Scheduler | Queries | Writes and commits | Other |
|---|---|---|---|---|---|---|---|
| 128; 3,000 | 83% | 4.7; 13.1 | 31% | 16% | 11% | 24% | Collections 5% |
| 128; 12,000 | 7 to 28% | 8.5; 14.0 | 30% | 12% | 13% | 21% | Collections 8%, checkpoints 5% |
| 256; 600 | 0% | 9.0; 14.5 | 35% | 10% | 4% | 10% | Top tiers, probably still loading, 12%; the runtime's monitor 6%; ticks 4% |

With 256 nodes the cluster held 60 GiB and 105,000 descriptors, and a query made 65 to 80 calls.

What grows is wakeups: one for each node and scatter or batch, and one with its commits for each node and `eventual` call or round. Almost no query was in a frame in any of these runs.
By the counts of calls, refusals kept the rate of scatters at 128 nodes below the threshold of batching, so each of them woke every node. The first run was also too slow for rounds of `eventual` writes.
Regions of 96 nodes or more now get long batches from 1.5 calls a node, **which has not been measured**. Rounds now start from 2 calls instead of 4, as they already did in the other two runs.
Using long batches in any region that refuses reads failed the model's tests of packet loss.

Even with both, I estimate 2.8% of a core for each of 384 nodes at 12,000 queries/s: 0.9 for 12.5 rounds a second, 0.75 for 62 batches, 0.55 for searches, and the rest for top tiers, heartbeats and the viewer copy.
With the routers that is about twice the cost of 32 nodes. The target of 1.5 times needs searches that skip nodes, or longer rounds than the gate of `eventual` writes allows.

## What stands in the way

At 55,000 queries/s on a host with no steal, 87 to 98% of the answers were good, on 8.4 to 9.6 router cores, 10 to 11.9 storage cores and 4 to 4.6 for the generator.
The model passed the gate of `immediate` writes only on cores that were about half idle. On 15 cores that means 7.5 for storage, a third less than it takes, and the profile has no part of that size.
`query-overload` with 32 nodes ran once, while the host withheld 8 cores: 40% of the capacity, which decides nothing.
