# The identity table

## Problem

An increment must count once for 24 hours, which is 26 billion identities at peak. Every apply looks one up, nearly always without finding it. After a split the lookups are for identities that are minutes old.

## Options

CPU per increment, with decoding, checkpoints and compactions, by the method of [store-write-path.md](store-write-path.md). The code is in commit 446cb47 and was removed in 0633a54.

| Design | Live, µs | Backlog, µs | Memory |
|---|---|---|---|
| A Go map per shard, not even saved | 0.58 | 0.55 | grows with the window |
| One Pebble key per identity, with Bloom filters | 6.2 | 8.1 | bounded |
| **One record per shard and 1,024 ms, cached as a hash set** | 0.24 | 0.28 | bounded, 64 MiB |

Buckets beat the plain map because the bucket in use is about 25 KB and stays in the processor's cache. They take 12 bytes of disk per identity, since the bucket implies most of the time.

The starting design had older identities in sorted files, and a merge that subtracts sorted runs. Neither is needed. A log is in time order, so a merge reads each bucket once and then does about a thousand lookups in it; a test checks that. Old identities then cost little more than new ones, nothing is sorted, and the merge uses the live code path. The backlog measured here was two minutes long, and its older buckets came from disk. Packs now [use their own path](merge-latency.md).

## Scattered times

An op whose `op_id` time is outside the cached buckets loaded a whole bucket to find that it was new. After a few such loads, 64 consecutive buckets now get a Bloom filter
of about 11 bits an identity. Ops in time order build none.

`go test ./internal/engine/store -run xxx -bench LaggingQueue -benchtime 1x` spreads the times evenly over 6 hours. CPU µs for each increment, in single runs on a busy 2-core machine:

| Stored identities in a bucket | Current times | Scattered, before | With filters, the first two minutes | With filters, afterwards |
|---|---|---|---|---|
| 0 | 1.6 to 2.3 | 12.0 | 4.5, 6.1 | 4.6, 7.4 |
| 60, as at 15,000 ops/s | 1.4 to 2.7 | 23.0 | 4.2, 6.1, 7.2 | 3.2, 3.8, 5.5 |
| 1,200, as at 300,000 ops/s | 1.7 to 2.2 | 55.3 | 13.3, 19.3 | 6.3, 6.9 |

That is still about three times the usual cost. The rest is false positives, and a record for nearly every op in checkpoints and compactions, which only
coarser keys would avoid; those are part of the snapshot format. Prefetching a filter's word (0b3f06b) gained nothing that these runs could resolve, and was removed.

## Limits

- The filters' 320 MiB cover about 7 hours at 10,000 ops/s for each node. Ops in other buckets load them as before.
- A bucket is loaded whole. If event times are truncated to the hour, an hour of a shard's identities shares one bucket.
