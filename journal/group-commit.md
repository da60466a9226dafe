# Group commit

A write may take the nearest round trip plus 20 ms at p99, and in the first full benchmark this was the first gate to
fail. A node also takes 100,000 entries a second, with a budget of about 1 us each outside the store.

`go test ./internal/replica -run xxx -bench LiveWrite -benchtime 1500000x` runs three nodes in one process. On a 32-core
machine it reached 133,000 ops/s at 10.0, 11.5 and 14.1 us of CPU an op for all three replicas (2081bda). For each entry
on each replica that is about 1.6 us in the store, 0.5 in the state machine, 0.25 in the log and 0.45 in the transport,
which includes the benchmark's client. The budget is missed by about a quarter before scheduling is counted.

## Changes

| Change | Commit | Result |
|---|---|---|
| Confirm at once only to the entry's origin | 8fcd022 | By count, 4 replication messages for a lone write instead of 8. Not timed by itself |
| Index links by key and keep origins in one array | 38b33be | Aimed at lookups that were 3 of the state machine's 8 CPU seconds in a cluster's profile. Not timed by itself |
| Push to the nearest region without waiting for the local group commit | 2bf08e4 | By construction, removes a wait of up to 4 ms. Not timed by itself |
| Confirm after the fsync, and apply in a second stage | ccf0e57, 4df075d | Takes the remote store out of the latency. Not timed below saturation |

With 1 million items at 40,000 queries/s the machine was saturated, and no setting mattered beyond the noise. Write
latency in one region, in ms, from single 12 s runs:

| Variant | p50 | p99 |
|---|---|---|
| Two stages, 4 ms between commits (kept), two runs | 30.5, 33.2 | 60.9, 65.6 |
| Confirm early, but apply on the logging goroutine | 32.1 | 73.6 |
| 2 ms between commits | 33.0 | 71.0 |
| Padded segments, two runs | 29.8, 30.1 | 63.8, 63.4 |

## Padding segments with zeros: built and removed

On a busy 2-core machine, a 22 KB write and fsync took 120 to 136 us of CPU when appending, 88 to 169 after `fallocate`, and 49
to 58 when overwriting, with a p99 of 0.2 to 0.4 ms instead of 4.5 to 5. Commit 906ba1a therefore wrote zeros ahead of the records.

In `LiveWrite` the log's CPU fell from 1.06, 1.13 and 1.23 s to 0.92, 0.92 and 1.08 s, about 1% of the total. The p99 did not
improve: 11.5, 11.9 and 14.1 ms before, 12.3, 13.1 and 13.2 after. Padding doubles the bytes written, so 70e2acf removed it.
89f07e5 restored it for small records, [for write latency at the peak](peak-write-latency.md#the-log).

## Pacing at the origin

With commits 4 ms apart on every node, the origin pushed each write at once, and the write then waited for the partner's next
commit. The wait bought fewer fsyncs but no fewer messages. Since ff93449 the origin holds its pushes for up to 4 ms and the partner
commits on arrival, so the same wait batches both. A node sends about 500 replication messages a second at any rate, and a lone write
does not wait at all. Commits that no write awaits are postponed, so the region that is nobody's nearest fsyncs 100 times a second
and the region that is nearest to both others up to 500 times. [The cost of a live write](live-write-cost.md) has the gain.

Where a write's time goes in regions a and b, from temporary histograms: 40,000 queries/s, 3 million items, GOMAXPROCS 3, one 15 s
run of each on a 32-core machine. The last column is an overloaded run at 50,000 with 10 million items.

| Step, p50 / p99 in ms | Buffered log, no throttle | Direct I/O and throttle | Overloaded |
|---|---|---|---|
| Router to the origin's handler, beyond the usual transit | 0.6 / 5.0 | 0.5 / 2.2 | 0.9 / 11.6 |
| Interval between pushes; a write waits for a part of one | 4.4 / 8.8 | 4.4 / 7.6 | 4.4 / 10.1 |
| A message beyond the usual transit; a write has two | 0.4 / 5.8 | 0.3 / 2.2 | 1.1 / 13.3 |
| A due commit starts | 0.1 / 3.8 | 0.1 / 1.6 | 0.2 / 8.8 |
| Write and fsync | 0.9 / 5.8 | 0.6 / 2.5 | 1.2 / 11.6 |
| Applying, which overlaps the round trip | 0.7 / 3.3 | 0.5 / 2.2 | 0.8 / 7.6 |
| All of it at the origin, with the round trip of 12 ms | 20.3 / 35.4 | 17.6 / 23.3 | 23.3 / 46.8 |
| At the client | 23.2 / 48.1 | 21.1 / 28.6 | 39.0 / 76.9 |

Locks and checkpoints had been suspected, but applying is off the critical path. In overload every step grows alike, including those that only
wake a thread, so the tail is the wait for a processor.

### Two minutes at the peak: a miss

Commit 1d6e54b shortened the interval to 2.5 ms. One 120 s run of 5debe96 at 60,000 queries/s and 10 million items, with the histograms and CPU
profiling on, had a write p99 of 58 ms and a query p99 of 40 ms. The host withheld 0.5 cores and paused an idle process 123 times. At the origin p50 was 20 ms and
p99 35 ms, and every step in the table had a p99 of 5 to 7 ms. The rest was outside the storage nodes.

The slowest write of a typical 100 ms rose from about 45 ms in the first 14 s to about 55 ms, and the slowest query rose with it. Checkpoints and compactions
start then, but so did more of the host's pauses. The disk took 70 to 155 MB/s, and an fsync was no slower than a message, so the disk is not the
suspect. In the same run region b allowed commits 0.3 ms apart instead of 1.5 ms. That took 1 ms off its partner's p50 and p90 and nothing measurable off p99, and was not kept.

## Direct I/O

Nine threads of a C program each wrote about 22 KB and synced it every 3 ms, on ext4 without a journal. One run on each of two virtual machines.
CPU is that of the whole machine for one commit.

| Variant | 2 cores: CPU µs, p50 / p99 µs | 32 cores: CPU µs, p50 / p99 µs |
|---|---|---|
| Append and `fdatasync` | 264, 822 / 4,207 | 156, 401 / 870 |
| Overwrite zeros | 194, 515 / 3,971 | 89, 261 / 785 |
| **`O_DIRECT` after `fallocate`** | 142, 442 / 2,258 | 114, 348 / 981 |
| `O_DIRECT`, overwrite zeros | 97, 342 / 2,366 | 103, 265 / 677 |
| `O_DIRECT` and `O_DSYNC`, overwrite zeros | 128, 381 / 2,783 | 83, 256 / 595 |
| The same through `io_submit` | 186, 483 / 3,354 | 128, 338 / 664 |

Overwriting is cheaper still, but writes every byte twice. Asynchronous I/O only moves the work to kernel threads, and adds to it.
The choice was made on the small machine; the large one gains a quarter instead of a half. The log also no longer fills the page cache.

## A slow disk

With 500 ms fsyncs on the origin, a write waited for two of them: the slowest took 1,048 ms against a target of 1 s.

| Option | Result |
|---|---|
| Refuse writes behind a slow commit | Stops all writes when every disk is slow |
| Overlap fsyncs | Not built. Recovery relies on only the last record being torn |
| Acknowledge once both other full replicas have the write | Not built. Seals and proofs assume that a member of the pair acknowledges |
| **Refuse, and end waiting writes as unknown, only while the partner reports a fast log** (b336f0c) | The slowest write took 443 ms at 10,000 queries/s, and the median in that region 52 ms |
