# Merging a backlog from packs

## Problem

A 10-minute split at 300,000 writes/s leaves 240 million applies. At about 5 µs each, replicas agreed after 109 s. The promise is
30 s and the target 15 s. Cores are idle during the split, so work can move there. [merge-latency.md](merge-latency.md) has later changes and figures.

## Result

`feeddb bench --items 10000000 --rate 30000 --duration 600s --warmup 2s --scenario split` on 32-core machines, with the items and
duration shown. Each row is one run. The hosts differ, and so does the cost of queries between these commits, so the rows show no
single change's gain.

| Commit | Items, split | Current, s | Digests equal, s | p99 before, in the merge, ms | Late, blank in the merge | GiB before, after | Conditions |
|---|---|---|---|---|---|---|---|
| f637e8e | 2 million, 120 s | 9.6 | 11.9 | 31, 47 | 90, 12 | 9.2, 12.5 | 7 idle cores |
| 8ce90ee, before a rebase | 10 million, 600 s | 41.1 | 44.7 | 108, 43 | 82, 24 | 18.4, 23.3 | Overloaded before the split |
| Shortly after 5aba252 | 10 million, 150 s | 13.8 | 16.9 | 8.8, 43 | 72, 2 | 16.6, 22.8 | The hypervisor took 2 cores |
| Shortly before c3dde1e | 10 million, 120 s | 7.6 | 10.2 | 7.5, 30 | 0, 0 | 16.6, 19.6 | 6 processors a node instead of 4 |
| **3be0bc5** | **10 million, 600 s** | **18.7** | **24.0** | 7.3, 35 | 0, 0 | 17.3, 20.8 | Quiet host |

Every counter was exact in all of them. A further 600 s run, of c3dde1e on a starved host, gave no figure: the load generator
failed to open a file, probably for lack of descriptors.

The promise held in the last run. These targets did not:

- **15 s.** The storage nodes used 16.5 of the 19 cores that they are pinned to. The profile of the 120 s run gives queries
  about 5.5 of those, which leaves 0.85 µs an apply. In that profile the merge's time went to sets 10%, identities 15%, counters
  and decoding 30%, edits and uploads 5%, transfer 20%, checkpoints 13% and index segments 7%. The disk wrote up to 600 MB/s.
- **Twice the usual p99.** It is 4.8 times. Of 561,444 answers, 1,314 named a missing shard and 107 failed.
- **Constant memory.** It rose by 3.0 GiB for 48 million applies and 3.6 GiB for 240 million. Most of that is a fixed step:
  fuller write buffers and fetch buffers, doubled by the garbage collector.

The digests take 5 s because they scan every set, two shards at a time on each node and with no pacing.
`split-crash` and `split-live` ran only at 1,500 ops/s, where digests and counters were right.

## Designs considered

| Design | Outcome |
|---|---|
| Summed deltas that the receiver checkpoints but does not log | Not built. The receiver could not relay the range. If two replicas each hold one stream that way and the source's disk is lost, neither can install the other's snapshot |
| The same, logged | Not built. A third replica whose position is inside a summary cannot use it |
| **A lossless dictionary encoding, logged as a run** | Any range of a pack can be selected, so no rule of durability, retention or recovery changes. It costs a second write of 21 bytes an op |

A row names its template, so the receiver counts the rows that are not duplicates and multiplies. Nothing is subtracted, and the
sender checks no identities.

Applying a pack under its shard's mutex would block live writes for tens of milliseconds. It is applied in slices, between which
the shard has identities without their increments. Checkpoints, and live copies of those ops, wait for the end of the pack.

## Each change by itself

`go test ./internal/store -run xxx -bench Node -benchtime 1x -store.shards 12 -store.traffic 5m -store.pack-length N`, two runs on
a busy 2-core machine, where equal work differed by a factor of 2. It shows the gain of packs, but hardly that of their length.

| Entries in a pack | Store's CPU an apply, ns | Bytes an op |
|---|---|---|
| No packs | 1,893, 1,248 | |
| 1,000 | 569, 803 | 24.9 |
| 5,000 | 885, 664 | 23.3 |
| 20,000 | 834, 458 | 21.7 |
| 80,000 (about the limit of 2 MiB) | 421, 614 | 21.0 |
| 240,000 | 717, 341 | 20.3 |

The next figures compare two profiles of the first 6 and 4 s of a merge, on different hosts, as shares of the time spent in packs.

| Change | Before | After |
|---|---|---|
| A table of write times spares edits their disk read (42cfdc1) | 24% in reads | 4% |
| Old identity buckets reuse their memory across packs (bad0750) | 16% in loading buckets | 7% |

Not measured alone: one op for each entity and digests without a hash for each element (e3f9f2c), one iterator for a pack
(8ce90ee), postponed compactions (3af818d), and the pacer's projection (c3dde1e).

## Wrong guesses

- **Yielding protects queries.** A processor polls the network only when nothing is runnable, and a goroutine that calls
  `runtime.Gosched` is. With workers on every processor, a readable descriptor waited 10.5 ms. With `concurrency.Yield` it waits
  0.39 ms (`go test ./internal/concurrency -bench Wakeup`).
- **The merge's CPU use causes all of the latency.** p90 stayed at 34 ms with the workers idle 70% of the time. The connected
  regions have half the backlog and finish first, and the third region's routers preferred their current replicas. After reads
  were kept in their region (11b722b), p90 was 10 to 15 ms.
- **A 3 ms limit on query delay leaves the merge the idle cores.** It held the workers to about 30% of the time with eight cores
  idle, and a limit of 12 ms to about 40%. The limit now rises with the merge's projected length. That trades p99 for the promise.
- **The store's benchmark predicts a cluster.** It gave 0.29 µs an apply on a quiet machine, and the same code about 1.1 µs among
  queries. Page faults on new memory alone took a third of a merge's first seconds.

## Not tried

Shorter encodings of ids and
templates, estimated at 17.5 bytes an op. Sending packs to reader nodes instead of their entries.
