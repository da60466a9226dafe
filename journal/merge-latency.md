# Queries during a merge, and its length

## Problem

With [packs](packs.md), digests agreed 24 s after a 10-minute split, against a target of 15 s. Query p99 was 4.8 times its usual value,
and 1,314 answers were incomplete.

## Result

`feeddb bench --items 10000000 --rate 30000 --duration DURATION --warmup 2s --scenario split` on 32-core machines, one run each.

| Commit | Split | Current, s | Digests equal, s | p99 before, in the merge, ms | Incomplete, failed, late, blank | GiB before, after the merge |
|---|---|---|---|---|---|---|
| 3be0bc5 | 600 s | 18.7 | 24.0 | 7.3, 35 | 1,314, 107, 0, 0 | 17.3, 20.8 |
| 474d152, a slower host, with profiling | 600 s | 19.2 | 24.6 | 10.6, 25 | 483, 310, 4, 0 | 17.3, 22.8 |
| **657c711** | **600 s** | **15.1** | **18.4** | See below, 14.3 | 34, 15, 0, 0 | 18.0, 20.3 |
| 657c711 | 60 s | 3.0 | 5.2 | 7.4, 10.2 | 0, 0, 0, 0 | 16.3, 16.4 |

Every counter was exact. In the third run the host withheld 14 cores before the split, 3.3 on average during it, and none after the heal.
Its earlier phases therefore failed their gates, and 0.7% of its ops were never sent. The fourth run followed on the same machine,
so its 7.4 ms is the best available usual p99, and 14.3 ms is 1.9 times that.

With `--items 1000000 --duration 20s` at 657c711, where the usual p99 was 7.6 ms:

| Scenario | Late, blank, failed | Incomplete | p99 in the merge, ms |
|---|---|---|---|
| `split-live` | 0 (13 late before) | 40 | 22.5 (49 before). The slowest answers are 0.4 to 0.7 s after the heal |
| `split-crash` | 0 (5 blank before) | 31 | 19.0 (28 before). p90 is 16 ms, which fits reads from another region for the restarted node |

These targets are still missed:

- **15 s.** The merge is bound by CPU: storage nodes use 16.3 of their 19 cores, about 5 of them for queries. That is 0.7 µs an apply,
  down from 0.85. The routers' and the load generator's cores, about 6 of them idle, are not available to it.
- **No incomplete or failed answer.** Six intervals of 100 ms had an answer above 40 ms. In earlier traces most such stalls were garbage collections.
- **Constant memory.** From the heal to the end of the merge it rose by 0.9 GiB for a tenth of the backlog and 3.1 GiB for all of it,
  and 1.1 GiB of that was gone 3 s later. The merged uploads and list elements are an estimated 0.8 GiB. The buffers have fixed limits,
  but a longer backlog gets more workers, and no run beyond 10 minutes shows the plateau.

## Why queries waited

From execution traces of one node, `perf` and the kernel's scheduler statistics:

| Cause | Evidence | Change |
|---|---|---|
| Copies of several megabytes into untouched memory | One goroutine ran for up to 65 ms. A garbage collection waited for it, and allocating goroutines for the collection | `codec.AppendRaw` and `codec.Grow` (00cc16c) |
| The kernel's run queues | 13 threads waited while 16 ran | `sched_yield` in `concurrency.Yield` (bbb752e); workers by backlog (2c33ab1) |
| A worker preempted inside a lock of the list cache | Waits of 6 to 9 ms | Fewer workers |
| The write buffer's limit halved at the heal | A parallel checkpoint in the first 200 ms | It falls gradually (668846c) |

Three 24 s splits in turn on one cluster, most of each at a million ops/s. The long copies were not yet fixed, and dominate the merge's p99.

| Policy | p99 in the merge | Incomplete | p99 during digests |
|---|---|---|---|
| Yield to goroutines only | 34 | 231 | 17.2 |
| **Also `sched_yield`**, 4 unpaced workers | 33 | 74 | 11.2 |
| The same, with the workers on locked threads under `SCHED_IDLE` | 44 | 986 | 8.2 (digests as in the row above) |

`SCHED_IDLE` was an uncommitted experiment. A starved thread probably keeps its locks and delays the collector's handshakes.

## Roofline

An op is 21 bytes, copied about seven times (35 ns), and one identity to check and store (40 ns). One op in nine changes a distinct
entity, at about six cache misses and one sorted record (60 ns an op). One in eight is a set element (30 ns an op), and one in a hundred
is an upload or an edit (50 ns an op). That estimate is 0.2 µs, or 4.5 s on 11 cores. The measured profile is flat: no function has over 8% of it.

CPU for one apply in ns, from two profiles on different hosts: 34 million applies on 256 shards, and then 60 million on 64, which gives each shard its full backlog.
The second has more ops for each entity, which accounts for part of the first and third rows.

| Part | Before | After 00cc16c | Change |
|---|---|---|---|
| Counters, with decoding and checkpoints | 315 | 180 | All packs of a stream are merged together |
| Rows and identities | 165 | 95 | `identity.Batch` hashes only the new identities and caches no bucket |
| Sets | 145 | 70 | One update of a viewer's cached lists for each stream |
| Transfer | 120 | 40 | A checksum replaces a second decoding; fewer page faults |
| Uploads and edits | 55 | 60 | |
| Index builds | 70 | 175 | Large ones are postponed since 668846c, and then run after the merge |

Not measured alone: two slots for each write time, prefetches and branch-free decoding of rows, and `concurrency.LargePool`.

## Digests

They still scan every set, 480 million elements over all replicas, in 3.2 s instead of 5.

| Change | Gain on a busy 2-core machine |
|---|---|
| All operands of a set in one pass (c8ae38c) | 45 to 36 ms a shard, `BenchmarkNode` with 5 minutes of traffic |
| Elements that share a stamp are hashed without decoding (cd768e0) | 36 to 31 ms |
| Stamps are decoded without branches (2c33ab1) | 13% of `BenchmarkDigestAfterSplit` |

Three cheaper designs were not built. An incremental sum needs each element's previous state, and sets are written without being read.
A sum over the writes would prove only that the same entries arrived. A hash of the list cache would not cover the stored sets, and works only while every list is cached.

## Wrong guesses

- **A quarter-size model predicts the full run.** It had a p99 of 11 ms and no incomplete answer. The next full run, the second row above, was no quicker than before.
- **A node that is behind should use all of its workers** (668846c). Every node was behind, so all got equal CPU time. The connected
  regions finished after 13 s and the third needed 6 s more, while their postponed index merges ran into the digests.
  With workers in proportion to the backlog, the regions finish within 2.5 s of each other.

## The simulation's tolerance of damaged packs

Packing was allowed to fail with any `codec.ErrMalformed`, on any disk, which would also have hidden a bug in the encoder. A damaged file is
harmless, because it has a checksum and the log holds its entries. The simulation now accepts only `packcache.ErrDamagedFile`, and only on
a disk that has had a torn write or a flipped bit. Seeds 1 to 100,000 pass at 657c711.

## Where a whole merge goes

The same backlog, written in 250 s without queries, with half of the nodes' directories in memory. Core-seconds of the storage nodes in the 20 s after the heal, on two hosts:

| Variant of 9b4e6a1 | Searches | Packs; their disk reads | Checkpoints | Index builds | Current after |
|---|---|---|---|---|---|
| None | 84 | 81; 8.1 | 20 | 23 | 15.0 s |
| Four times the write times, and only index merges a quarter as large | 103 | 98; 7.5 | 24 | 20 | 18.2 s |

Scaled by the searches, the variant saves about 5% of the merge. It was not kept. The first run compared digests for 5 s, because the visibility probes were still writing; they now pause (6644982).
A real 600 s split at 5f9dcda, on a host that withheld 2 to 6 cores, was current after 26.3 s, and its digests returned after 30.4 s.

## A second look, with top tiers

A 4-minute split at 12,000 ops/s on two cores left 3.8 million applies. The storage nodes' profile of its merge is still flat:

| Part | Core-seconds |
|---|---|
| Packs | 1.69, or 0.44 µs an apply: decoding 0.38, counters 0.26, sets 0.24, uploads and edits 0.24, rows 0.15, identities 0.11 |
| Index builds | 0.40 |
| Log and transfer | About 0.25 |
| The routers' top tiers, on their own cores | 0.85 |

With almost no backlog the shards are current 0.45 s after the heal, so the handshake and the proofs leave nothing to gain.
A search for the lowest entity without branches ("Find a coalescer's lowest entity without branches") gave 43, 55 and 58 ns an entry against 46, 56 and 58, and was removed.

What was left is the schedule. The number of workers was rounded down, so after 10 minutes each node of the connected regions had one worker for 20 million entries, which alone is 9 s.
It is now rounded up, and is at least two from a million entries. That gives those nodes two workers and the others four, in proportion to their backlogs.

`feeddb bench --items 1000000 --nodes-per-region 2 --rate 30000 --duration 24s --warmup 2s --scenario split --tls=false --seed 1` on 32 cores, alternately:

| Workers | Current after, s | Digests equal after, s | p99 in the merge, ms | Storage cores used |
|---|---|---|---|---|
| One | 3.51, 3.66, 2.75 | 4.78, 5.03, 4.10 | 15.9, 10.4, 10.5 | 8.8 to 10.6 |
| **Two** | 2.76, 2.50, 2.29 | 4.04, 3.69, 3.56 | 12.8, 12.8, 14.2 | 10.6 to 10.8 |

No answer was late or failed, and one was incomplete. **No 10-minute split was run,** so the target of 15 s is not shown. Cores were idle in these runs, and there they may not be.
The throttle also still aims at 10 to 20 s. Meeting 15 s with the digests probably needs half of that, at the price of the queries' p99.

Digests ran at about a quarter of their speed beside seven idle cores. One yield of 100 µs, which a single query or a poll of the network causes, cost them a pause of 2 ms.
They now pause only after two such yields in a row, which on a saturated processor is still every slice. With 1.5 million items and a split of 6 s, alternately:

| Pause after | Digests take, s | p99 meanwhile, ms |
|---|---|---|
| Any delayed yield | 1.1, 1.2, 1.2 | 5.2, 4.5, 4.9 |
| **Two in a row** | 0.8, 0.7, 0.7 | 4.7, 5.0, 7.4 |

Exports follow the same rule. Neither they nor the scenario `digests` were measured with 32 nodes a region.
