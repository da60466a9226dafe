# Writes in a large region

## Problem

With 32 storage nodes a region on one 32-core machine, 15,000 ops/s took 5.8 cores, and 300,000 took 19 and missed the write gate. Three nodes a region take 5.4 cores for the latter.
A batch of 100 ops splits into 31 calls, and each was pushed, committed and confirmed nearly by itself: about 24,000 commits and 350,000 context switches a second.
The targets were 2.5 and 7.5 cores. **Both are missed.**

All figures are from 32-core virtual machines, with TLS, the `near` network, 1 million items unless stated, and phases of 2 to 4 s of the standard writes without queries.
Those are too short for a fair share of checkpoints. Only rows of one table are comparable. Latencies are p50 / p99 in ms in region a, whose limit is 32.

## Roofline

In one round, a node reads from two routers, pushes, commits 1.2 times, confirms and replies: 4.3 socket writes and about seven wakeups, two of them for the injected network delay.

| Part | Cost | Source |
|---|---|---|
| A socket write, with its receiver's wakeup | 25 us | Profile |
| A commit, which is three disk requests on ext4 without a journal | 170 us | Profile |
| A whole round | 500 us | Rounds of 7 ms against 10 ms |
| Work that follows ops: applying 2 cores, routers 1.8, the rest of the storage nodes and their idle CPU 3.8 | 7.6 cores at 300,000 ops/s | The remainder |

Every node is in nearly every batch, so the gate allows rounds about 10 ms apart. That is 4.8 cores for 96 nodes, and 12.4 in all. The target leaves nothing for rounds.
Only a design in which a few nodes log for the whole region would avoid them. It would change deduplication, proofs and read-your-writes, and was not built.

## Each change

One run, in which the later rows switched one build's settings:

| Variant | Cores at 15,000 | Cores at 300,000 | Latency at 300,000 |
|---|---|---|---|
| Before | 5.8 | 19.4 | 24.7 / 38 |
| Sockets, timers and the state machine on one event loop | 5.8 | 20.0 | 33.6 / 53 |
| And a lazy third replica | 5.4 | 19.9 | 32.3 / 49 |
| And rounds of 7 ms at the routers | 5.6 | 15.9 | 25.4 / 33 |
| And commits on the loop | 4.7 | 14.6 | 28.2 / 38 |
| The same with rounds of 5 ms | | 15.8 | 30.3 / 40 |
| The same with rounds of 10 ms | | 12.4 | 27.8 / 37 |

- **The loop alone saved nothing**, against the guess. Each commit still woke two threads, and the loop's exact timers no longer coalesce as the runtime's late ones did.
  They do take 2.5 ms off a write at 15,000 ops/s. Handlers can wait for a shard's mutex, so a watchdog replaces a blocked worker.
- **Commits on the loop** leave the sockets unread meanwhile. With three nodes at 30,000 queries/s, query p99 was 8.1 ms with them and 7.6 without.
  So only nodes with at most two processors use them. A limit on their share of time switched them off in saturation, where they matter most: 14.0 cores instead of 12.8.
- **Rounds follow the wall clock**, so that routers share them without a message. A wait at the router and another at the node would add up.
  The first rule joined a round if three batches were in progress. At 50,000 ops/s that mixed rounds with lone calls, added 8 ms and saved almost no CPU. Routers now decide by their mean rate.
- **A lazy third replica** would slow writes while the nearest is silent, so a write that is 20 ms overdue makes it commit at once.
- **The top tier's update starts when a write is applied**, not when it is confirmed. At 10,000 queries/s and 3 million items, p50 was 31.9 ms against 33.7 and 33.9, for 0.3 more cores.

## No gain

| Option | Result |
|---|---|
| Spreading the nodes' rounds over 1, 2 or 4 phases | 11.6, 12.1 and 12.4 cores; p99 36.9, 35.4 and 37.4 (medians of three). Two are kept, on weak evidence |
| Shifting each region's rounds by its one-way delay, so that two regions' pushes share a commit | Up to 4% fewer commits, the same CPU. Not kept |
| Merging several clients' calls into one request | Not built. At most 1 core by the profile, and each request has its own token and expiry |
| Raw system calls for the commit, which would not wake the runtime's monitor (8% of a node) | Not built. A stalled disk would stop the process |

## Result

Three alternating runs of 1339612 and of these changes. The launcher gave the storage nodes 15 cores.

| Load | Cores before | After | Median latency before | After |
|---|---|---|---|---|
| 32 nodes, 60 single ops/s | 0.9, 1.0, 0.9 | 0.9, 1.0, 0.9 | 15.3 / 17.3 | 14.0 / 14.8 |
| 32 nodes, 15,000 ops/s | 5.6, 5.9, 5.3 | 4.3, 4.7, 4.6 | 19.0 / 22.4 | 17.0 / 21.8 |
| 32 nodes, 300,000 ops/s | 16.7, 16.7, 16.5 | 12.1, 11.7, 12.6 | 26.3 / 44.0 | 28.7 / 35.4 |
| 3 nodes, 30,000 ops/s | 1.4, 1.5, 1.7 | 1.3, 1.2, 1.3 | 16.0 / 19.6 | 14.5 / 17.6 |
| 3 nodes, 30,000 single ops/s | 5.5, 6.3, 5.8 | 4.1, 4.7, 4.6 | 17.0 / 19.2 | 18.4 / 22.3 |
| 3 nodes, 300,000 ops/s | 6.3, 6.7, 5.9 | 5.8, 5.6, 5.7 | 17.7 / 20.9 | 20.1 / 24.5 |

The gate is still missed with 32 nodes, because the nodes wait for cores. In one phase with 18 storage cores and each node pinned to one, it passed: 10.6 cores and 25.5 / 30.6.
Without the pinning, that took 13.7 cores, so about a quarter of the cost comes from moving between cores.

## What remains

- A single op costs 150 us, of which 73 are in the router. That is 3.6 times a batched op at the same rate, and 8 times one at the peak.
- Import is unchanged within the noise, at 14,000 to 29,000 items/s per core. A quarter of the storage nodes' CPU then goes to the first touch of memory.
- With 4 million items a node has 215 MB resident, of which 140 are the Go heap. Its largest live parts are the write buffer (27 MB until the next checkpoint) and
  the table of write times (8 MB), and the collector doubles both. About 22 MB are the executable's shared pages.

## One processor and asynchronous commits

No rate passed the write gate with 32 nodes. A system-wide trace at 15,000 queries/s showed 17 context switches, 22 `epoll` calls, 6 futexes and 4 sleeps for each node in each 7 ms.
A temporary build then read its settings from shared memory, and one run cycled three times through the variants, for 1.5 s each. The host was slow.
Latencies are for regions a and b, measured in the routers.

| Standard workload, 9,000 queries/s | Storage cores | Write p50 / p99 |
|---|---|---|
| Before: two processors on one core | 10.5 | 23.8 / over 100 |
| One processor | 10.1 | 22.9 / 41 |
| And raw system calls for the commit, as an upper bound | 9.8 | 22.4 / 35 |
| And the tier's confirmations sent with the next round. Not kept | 9.4 | 22.1 / 35 |
| Before, with queries aligned to the rounds of writes. Not kept | 10.5 | 23.9 / 40 |
| Before, with no wait for the tier at all, as an upper bound | 9.5 | 21.5 / 45 |

| One processor, 11,000 queries/s | Storage cores | Write p50 / p99 |
|---|---|---|
| `pwrite` and `fdatasync` | 11.5 | 32.0 / 70 |
| The same as raw calls | 11.4 | 27.5 / 57 |
| **One asynchronous write with `RWF_DSYNC`** (3847a07) | 10.6 | 24.6 / 47 |
| Raw calls, and rounds forced at 7, 10 and 12 ms. Not kept | 10.3, 9.7, 9.4 | 29.0 / 51, 30.8 / 69, 32.6 / 57 |

A p99 from 4.5 s is noisy; the first row of the first table probably met a checkpoint. The call that submits the write is raw, so a file system that blocks in it pauses the node.
Only a node with one processor takes that risk.

- **Commits left the event loop again** (6bb32c2). Pushes and confirmations had waited behind them. The median fell from 26.7 to 21.9 ms for 7% more storage CPU, or 3% with rounds.
- **Measuring memory** took 0.9% of the storage cores, three times a second and on all nodes at once. A sample is now reused far from the limit (939fa59).
  With the first change and slower idle polls, p99 at 6,000 queries/s went from 48.7 to 34.4 ms, and storage cores from 8.4 to 7.5.
- **Four phases instead of two** were timed only together with a shorter wait for the second router, and gave about 1 ms at the origin.
- **Nodes of one machine divide the write buffer** (fc18051). With [earlier collections](import-memory.md), 3 million items took 12.1 GiB under load instead of 18.0. The two were not separated.

What remains is the design. At 9,000 queries/s a commit holds three ops, because each batch of 100 reaches 31 nodes, and each call costs about 500 us on its three replicas.
Rounds long enough to combine more would break the gate. A few nodes that log whole batches for their region would remove that, but each such pair would enter every shard's freshness proof.

## A check that sustained an overload

The [refusal of late ops](write-order.md#without-an-expiry) first read the viewer's set for each late add. With real viewers, one slow second made every op late, that check took 45 to 60% of the storage
nodes' CPU, and writes waited for over a minute. An add conflicts only with a remove, so a table of remove times now answers for nearly all of them (c8e1494). The same rate then had a write p99 of 27 ms, on another host.
