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

## A miss

With 500 ms fsyncs on the origin, a write can wait for two of them: the slowest took 1,085 ms against a target of 1 s.
Refusing such writes would send them to another region, but would also stop all writes when every disk is slow.
