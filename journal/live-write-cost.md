# The cost of a live write

## Problem

At 300,000 ops/s each of nine storage nodes applies 100,000 entries a second. The budget is 80 µs for five ops on three
replicas, with everything that they cause on storage nodes. A system-wide `perf` profile at 39,000 queries/s showed about
115 µs before any socket or wakeup was counted.

The cause was the same in every part. A batch has one to five entries for each shard, and queries empty the caches between
batches. So state that is kept for each shard or stream cost dependent cache misses for each entry.

## Each change by itself

Storage cores of a local cluster that takes 300,000 ops/s and no queries: 1 million items, GOMAXPROCS 3, 3 s after 2 s of warm-up, three
rounds over all commits on a 32-core virtual machine. With no queries, every wakeup is charged to the writes, but caches stay warmer.
The interval is too short for a fair share of checkpoints.

| Commit | Change | Storage cores | µs for five ops, median | Write p99 in region a, ms |
|---|---|---|---|---|
| f637e8e | Before | 7.22, 6.50, 6.07 | 108 | 23.6, 22.8, 22.9 |
| bf611d5 | [Lists outside the heap](viewer-lists.md#outside-the-go-heap) | 6.43, 6.11, 6.46 | 107 | 22.7, 22.6, 23.0 |
| 634e8be | A queue before the write buffer; prefetch instructions for identities | 5.92, 6.07, 5.97 | 100 | 51.3, 22.6, 22.9 |
| ff93449 | [Pacing at the origin](group-commit.md#pacing-at-the-origin), fewer positions, short entry headers, batches sorted by shard | 5.02, 4.89, 4.96 | 83 | 22.0, 22.2, 22.3 |
| a75ba8a | [Direct I/O](group-commit.md#direct-io) | 4.76, 5.19, 4.64 | 79 | 22.2, 22.4, 22.1 |
| 91ec5e1 | The throttle; also the routers' event loop and changes to the index | 4.68, 4.99, 4.48 | 78 | 23.1, 23.2, 23.0 |
| f24e7cc | Edits without a disk read; radix sorts | 4.37, 4.59, 4.28 | 73 | 22.8, 22.9, 22.7 |
| 60401b4 | One index search for an increment; a flat table for cached lists | 4.18, 4.20, 4.18 | 70 | 22.9, 22.7, 22.5 |

## Under query load

µs of storage CPU for five ops, kernel included, with 10 million items. The two profiles are from different hosts, and both runs
were overloaded.

| Part | 11f0ca3, 39,000 queries/s, 3 s | About 0ef5769, 50,000 queries/s, 30 s |
|---|---|---|
| Applying, with the index | 64 | 29 |
| The origin's handler, with the duplicate check | 13 | 6 |
| Receiving pushes and confirmations | 10 | 5 |
| Group commit | 19 | 13 |
| Checkpoints and compactions | 7 | 6 |
| Index merges | 5 | 2 |
| Sockets | not separated | 11 |
| Go scheduler, estimated as half of the node's | not separated | 6 |
| Sum | over 118 | 78 |

## What the changes are

- **Prefetching by loads did not work.** The old prefetcher read each line and used the value, and took 530 ns an entry in the write
  buffer alone. A load cannot retire until it completes, and the branches on its value were mispredicted. `internal/prefetch` issues
  the processor's instruction instead.
- **The write buffer is updated late.** Increments and set elements are appended to 8 KiB for each shard, and hashed in when that is full or
  the shard is read. That gives 300 updates whose misses can overlap.
- **Identity buckets alternate.** The table remembered one current bucket, but `op_id` times straddle a boundary whenever clients are
  delayed, and map lookups took 8 µs. It now remembers four.
- **Positions.** Every message carried every changed position, about one for each entry. Only the origin needs its own at once, and
  proofs need the rest only beside a status.
- **Edits.** 0.4% of the ops read their entity, at about 85 µs each even from the page cache. An edit that is newer than every stamp
  of its shard's last checkpoint must win, and the index has the old value that the digest needs.
- **The throttle.** A compaction took a whole core, and nine of them wrote 160 MB/s to the disk of the logs. They now run 300 µs and sleep
  1 ms, until the write buffer is a quarter over its size or eight checkpoints are waiting. With direct I/O it took a 15 s run at
  40,000 queries/s from 99 late answers and a write p99 of 48 ms to none and 29 ms. That is one run of each, and the two changes were not separated.

## Considered and not built

| Idea | Estimated gain | Why not |
|---|---|---|
| Apply remote entries every 50 ms, to coalesce a hot item's increments | None | The origin's own entries still need a cycle every few milliseconds, and the cost for each shard is paid per cycle |
| Apply after every second commit | 2 µs | It adds a timer and latency |
| One Bloom filter of recent identities for the whole node | 1 to 2 µs after prefetching | Snapshots and packs would have to maintain it |
| Streams for a whole node instead of each shard | At most the 11 µs of the protocol | Moving a shard and every proof depend on streams of one shard |
