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

## Limits

- Ops whose `op_id` times are scattered over more than the cache holds each read a whole bucket. By calculation the cache holds 25 s at 100,000 ops/s per node, and 4 minutes at 10,000. This case was not timed.
- A bucket is loaded whole. If event times are truncated to the hour, an hour of a shard's identities shares one bucket.
