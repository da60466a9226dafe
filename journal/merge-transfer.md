# Transferring and pacing a backlog

A 10-minute split at 300,000 writes/s leaves 240 million applies. The promise is 30 s and the target 15 s.

This entry describes the merge entry by entry, which took 109 s at that size and now handles only short gaps. A 40 s split at
200,000 ops/s (10.7 million applies), with 20,000 queries/s running, was current after 6.6 s, and query p99 rose from 13 to 44 ms
(one run on a noisy machine). [packs.md](packs.md) describes what replaced it, and later changes to the pacer.

## Transfer

`go test ./internal/replica -run xxx -bench Merge -benchtime 8000000x` merges increments on 10,000 hot entities into one node
with no network delay, so it mostly shows the transfer. On 32 cores the first version took 1.08, 1.27 and 1.37 us of CPU an entry, at
2.1 to 2.7 million entries/s. The sources used 0.31 us of that: 0.12 to parse varint run headers, 0.07 to compress, and most
of the rest to grow buffers. Commit 7d491fc gave headers a fixed width, at 10 more bytes for each live entry, and pooled the buffers.

That benchmark misled: it suggested that a plain merge was near 1 us, but real items miss the cache and cause compactions.

In a cluster's profile of the first 4 s after a heal, the store's applies took 17.4 CPU seconds, compactions and index merges
about 5, and the transfer 8.8. Five seconds went to growing slices, about half of it in the new buffers of runs, so those are
now sized once.

Merging one whole shard at a time, for locality, was tried on the store's benchmark with 3 minutes of traffic: 1.76 us an
apply against 1.72 in time order (one run each). It was not built.

## Pacing

| Policy | Result |
|---|---|
| Slow down when over 2% of queries wait 2 ms; at least 5% of the workers' time | After a 6 s split with 80,000 ops/s still running, shards were stale for 24 s while 12 cores were idle. A busy machine exceeds that threshold with no merge at all, and while a stream has a backlog its live writes go through the paced path too |
| Slow down when the usual share of delayed queries doubles; at least 10%, plus twice the rate of live writes (kept) | The 6.6 s above, where query p99 more than tripled against a target of twice |

The pacer sees only the storage node's own queue, not delays in routers on the same machine.
