# The store's write path

## Problem

Every op is applied on three replicas, and a 10-minute split leaves 240 million applies. The budget is 1 to 2 µs of CPU for each, identity check and index included, and no memory per item outside the index.

## Method

`go test ./internal/store -run xxx -bench Node -benchtime 1x -store.shards 32`, without cgo: 32 of the 256 shards of the 10-million-item workload, with memory limits scaled to match. It applies two minutes of one region's writes in 5 ms batches (*live*), then the other two regions' writes for the same period in 1 s batches (*backlog*). Figures are the process's CPU time, with checkpoints and compactions. They are medians of three runs on a 32-core machine that ran 18 variants at once, so they include contention for caches and memory. Runs differ by about 10%.

## Where increments go

Counters only, with no index and no identity check. The code is in commit 446cb47 and was removed in 0633a54. The first two designs had Bloom filters, and all three a block cache four times the default.

| Design | Live, µs | Backlog, µs |
|---|---|---|
| Read, modify and write the entity in Pebble | 11.0 | 10.2 |
| One Pebble merge operand per increment | 2.05 | 2.64 |
| **Sum in a hash table; ingest sorted tables at checkpoints** | 0.52 | 0.46 |

The third has other benefits. One ingestion makes state, identities and version vectors durable together, and a full disk is an error returned to the checkpoint.

Set changes are merge operands too. Registers need the old state, because the index must know whether the write wins. A new entity needs no read: an id that is neither in the index nor in a small map of hidden entities has no state.

## Each change by itself

Whole store with the index. The base has a 64 MiB write buffer and columnar blocks. A compaction falls into one phase or the other by chance, so the mean of both, weighted by the number of ops, is the one to compare.

| Variant | Live, µs | Backlog, µs | Both, µs | Kept |
|---|---|---|---|---|
| Base | 2.01 | 2.53 | 2.36 | |
| 128 MiB write buffer | 2.52 | 1.56 | 1.88 | yes |
| Row blocks | 1.95 | 2.17 | 2.10 | yes; a list miss costs 19% more |
| No prefetching | 2.15 | 2.62 | 2.46 | no |
| One write system call per block | 2.01 | 2.73 | 2.49 | no |
| Compaction after two checkpoints instead of four | 2.96 | 3.03 | 3.00 | no |
| Base level eight times larger | 2.00 | 2.97 | 2.65 | no |
| Snappy | 1.99 | 2.92 | 2.61 | no; it saves 24% of the disk |
| 32 KiB blocks instead of 8 | 2.14 | 2.46 | 2.35 | no; a list miss costs 16% more |
| Compactions do not yield after each block | 1.95 | 2.48 | 2.30 | no; the cost is within the noise |

With both kept changes, one run on a 2-core machine (12 shards) gave 1.8 µs live and 2.25 µs for the backlog. That misses the 1 µs that the merge was planned with. In the backlog's profile, compactions take 25%, the index 21%, the list cache 10%, edits' reads 8%, checkpoints 8% and identities 5%. Coalescing during the split came later: see [packs.md](packs.md).

A whole cluster on a noisy 32-core machine, also answering 20,000 queries/s, merged 10.7 million applies in 6.6 s. Extrapolated, the 240 million of a 10-minute split at peak take about 150 s there, not 30. The store's share alone would need 18 cores for 30 s. Two ideas were not tried: ordering identity keys by time before shard, so that compactions do not rewrite them, and postponing compactions until the merge ends. Neither can save more than the 25% that compactions take.

## Prefetching: the first version did not help live writes

The first version (25f68d0) prefetched within one shard's run of entries. In a cluster's profile it took 26% of `Apply`: a live batch has about one entry for each shard, so nothing overlapped. The benchmark above hid that, since it runs no queries to evict the caches. Commit 764a585 prefetches across the shards of a batch.

`BenchmarkColdApply` (33 entries a batch, caches emptied, 150,000 items, three alternating runs on a busy 2-core machine), µs per entry:

| No prefetching | Within a shard | Across shards |
|---|---|---|
| 4.2, 5.1, 5.0 | 5.5, 4.9, 3.9 | 4.2, 3.5, 3.5 |

[The cost of a live write](live-write-cost.md) continues from here.

## Import and restart

An import costs 15 µs per item and replica, about 70% of it in the index. That is 22,000 items/s per core with three replicas, against a goal of 50,000.

`-bench Restart -store.items 62000000 -store.shards 8` on a 32-core machine, three runs: the store reopens in 35.3, 36.2 and 37.8 s, with 224 bytes of resident memory and 137 bytes of disk per item. The files had just been written, so they were probably in the page cache, and no log was replayed. Loading is parallel by shard, so it averages only 8 cores. The import before it took 167 to 195 s, at about twice the CPU per item of the smaller run; that was not investigated.

### A whole node

`go test ./internal/bench -run xxx -bench NodeRestart -benchtime 1x -restart.items 62000000` loads three nodes with GOMAXPROCS 16 on a 32-core machine, writes 100,000 ops/s for 30 s, kills one node, evicts its files from the page cache and restarts it. One run of each, on different hosts:

| Loading | Until every shard is current | Resident bytes an item, before and after |
|---|---|---|
| One goroutine for each shard (567a44c) | 66.4 s | 257, 238 |
| **Batches of records on all processors, with prefetching** (5733a9f) | 41.2 s | 249, 242 |

Of the 41 s, reading takes 16 s, building the ranking 23 s, and the log and the first proofs 2 s. The ranking's collection and sort are still serial.

A cluster imports 10 million items at 39,300 a second for each server core, and 3 million at 36,300 and 44,900. The 62 million loaded at 20,400: compactions then take 22% of the CPU, the index about 45%, and the rest of applying 13%.

## What Pebble does by default

- It ends the process on a bad checksum, and would meet the same block after a restart. The store replaces that handler.
- It does not mark a missing or truncated table as corruption. A test that damages files at random found this; the node would have failed at every start.
- It ends the process when a manifest write fails, also inside `Open`. The store checks for space first, and makes later manifest writes wait for space.
- Its in-memory file system deadlocks when `Link` overlaps `CrashClone`. The power loss test serializes them.
