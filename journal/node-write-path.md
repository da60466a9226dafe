# The write path of a node that shares a core

## Problem

At the peak, 96 storage nodes on one machine took 10 to 12 cores against a target of 7, and `immediate` writes missed their gate of 32 ms at p99.
A profile with kernel time, of 24 nodes that each had the peak's writes (9,400 ops and about 55 commits a second) and few queries:

| Part | Share |
|---|---|
| Applying entries | 25% |
| Sleeping and waking: the Go scheduler, the event loop and the runtime's monitor. 410 wakeups a second, of 40 us each | 17% |
| Replication's sockets and TLS | 11% |
| Commits | 9% |
| Receiving pushes; admitting writes; acknowledging them | 7%; 5%; 3% |
| Ticks, with four times the shards of a node among 32 | 4% |
| Checkpoints; updates of one top tier | 3%; 3% |

The largest single function is the prefetch of cache lines, with 5.5%. Six nodes share a core and its 1 MiB of cache, so each wakeup starts cold.

## Method

Hosts and checkpoints move a phase's CPU by 10%, which hides changes of 1%. So in a temporary build each node turned each change on or off at random twice a second, and logged its CPU time.
The gain is the difference of the means after removing each node's and each interval's median. A change that cannot be undone was turned on for half of the nodes in the last phase.
Three runs on 32 cores, at 40,000 queries/s with 32 nodes a region. The standard error of each is 0.2 points in the first two rows and 0.6 in the others.

| Change | CPU saved on a node | Kept |
|---|---|---|
| One request for a commit | 0.7, 0.6, 0.4% | No |
| Reusing the memory of messages and of relayable runs | 0.5, -0.1, 0.5% | Yes. The profile had promised 2% |
| Building the updates of all top tiers together, so that the second finds the entities in the cache | 1.9, 2.2, 2.6% | Yes |
| Huge pages for the heap and the text, as on routers | 2.5, 1.4, 2.5% | No. A node with one processor stands still during each collapse, and its writes' p99 has no room for that |

## One request for a commit

A commit is a write and then a sync, [because gVisor ignores `RWF_DSYNC`](bugs/async-commit-is-not-synced.md). Commit 83f6badf used the flag again if the file system was ext4 or XFS and the kernel refused an
undefined flag. A kernel trace of 200 appends on ext4 showed 200 calls of `ext4_sync_file`, and an `immediate` write had one wakeup of seven less.
It was removed: refusing one flag does not prove that a kernel honours another, and a wrong guess loses acknowledged writes for a gain of 0.6%. The figures below were taken with it.

## The latency of immediate writes

Nodes had waited in run queues five times as long as they ran. The guess was that they wake together. But they were pinned to cores that were over 80% busy, and that is the wait of any such queue.
It falls with their CPU: to twice their running time at 40,000 queries/s. The same runs, with the first run's disturbed phases in parentheses:

| Variant | Write p50 in region a, ms | p99 | Nodes' wait for a core, s/s |
|---|---|---|---|
| As it is | (38.5), 18.5, 19.6 | (92.5), 28.8, 35.6 | (41), 14, 18 |
| Routers kept off the storage cores | 18.9, 17.5, 18.0 | 36.8, 26.4, 48.9 | 12, 9, 10 |
| That, and nodes in `SCHED_NORMAL`, so that a woken one preempts | 17.8, 18.1, 18.8 | 28.5, 41.8, 50.0 | 8, 9, 12 |
| That instead with an early commit and a yielding apply | 17.9, 17.9, 18.2 | 42.2, 46.5, 45.0 | 10, 11, 9 |

The last row is the commit "Commit a lone write early, and yield within a live apply", which the next one removes. The origin of a single write committed at once instead of after two thirds of the round trip,
and a live batch let queries and timers run after every 256 entries. It made 7% more commits and gained nothing. The two parts were not measured apart.
Letting nodes move between cores doubled their wait in three runs on three cores.

**What stands in the way.** The p99 is under 32 ms in some phases of 5 s and 40 to 50 ms in others, which tend to have more storage CPU, presumably from checkpoints. The commits' p99 is 5 to 8 ms in both.
An execution trace of five nodes over 28 s found no step of a checkpoint over 15 ms. Most runs of over 3 ms were applies of a round, on a machine that others used too, so the cause is not established.

| Considered and not built | Estimated share of a node | Why not |
|---|---|---|
| One run for each shard in a push, instead of one for each op | 1.5% | With 8 shards a node, the streams' state is cached after the first few ops |
| A partner delays the commit of an eventual round to share another | 1.6% | The gate of `eventual` writes has no 15 ms to spare |
| Two system calls fewer for each wakeup of the event loop | 1% | |
| One connection for both directions of replication, which saves TCP's acknowledgements | 1.5% | |

## Where the targets stand

8f6fbfd on 32 cores with 1 million items and TLS. One run each, of 6 s after 6 s of warmup. No answer was wrong.

| Standard workload | Queries/s | Good | Router; storage cores | `immediate` p99 in region a, ms |
|---|---|---|---|---|
| 32 nodes and 2 routers a region | 12,000 | 100%, every gate | 3.3; 4.6 | 19 |
| | 45,000 | 96.0% | 8.0; 8.9 | 59 |
| | 60,000 | 81.4% | 10.3; 10.4 | 75 |
| 128 nodes | 12,000 | 1.5% | 8.4; 14.9 | 1,990 |
| 8 routers | 12,000 | 28.6% | 9.0; 9.4 | over 490 |

- **Storage misses its 7 cores at the peak by half.** The profile above has no part whose removal would close that gap.
- **Growth misses its factor of 1.5.** With 128 nodes, the 15 storage cores are full: each node has the fixed cost of its rounds and batches, and a scatter searches four times as many indexes.
  With 8 routers a region, 24 routers fill their 9 cores. They were probably still loading their top tiers, so that row does not show a steady state.

| `immediate-writes`, while the host withheld 0.3 to 4.6 cores | Queries/s | Good | Good/s per core | Write p50; p99 in region a, ms |
|---|---|---|---|---|
| 88cf0e3 | 12,000 | 99.7% | 697 | 30; 62 |
| | 30,000 | 61.1% | Not recorded | 87; 145 |
| 8f6fbfd | 12,000 | 99.3% | 644 | 37; 84 |
| | 30,000 | 88.8% | 1,174 | 103; 253 |
| | 45,000 | 78.6% | 1,503 | 60; 153 |

Its gate was missed in each of those runs. At 12,000 queries/s a node gets 1.8 calls in 9 ms, too few for a round, and the nodes use 11.7 of their 15 cores.

On a quiet host, with the top tiers loaded, one cluster then alternated three times between that and rounds from 1.2 calls, for 4 s each at 12,000 queries/s. All answers were good.

| Variant | Storage cores | Good/s per core | Write p50 in region a, ms | p99 | p99 in the worst region |
|---|---|---|---|---|---|
| As it is | 10.4, 9.8, 9.5 | 826, 864, 874 | 21.4, 20.6, 19.9 | 33.2, 41.5, 28.2 | 43, 55, 38 |
| Rounds from 1.2 calls | 8.7, 8.7, 8.8 | 927, 930, 924 | 26.7, 26.4, 26.8 | 32.8, 30.8, 41.8 | 43, 41, 49 |

Each variant was within the write gate in one phase of three. Rounds save a core, but add 6 ms to every write and leave the gate 3 ms above the 90th percentile, so they were not kept.
