# CPU of an idle node

## Problem

An idle storage node used 1.2 to 2.9% of a core; the target is 1%. The guess was that ticks, which visit every replica, were the cost.
A profile with kernel time showed that to be wrong. With 85 shards a node, `Tick` was 7% of the samples. Futexes, `epoll` and socket
writes were over half: the process woke about 210 times a second, at 70 to 85 us each on a virtual machine. One timer or message wakes about
four threads of the Go runtime.

## Changes

| Source of wakeups | Events a second before | After |
|---|---|---|
| Replication tick | 10 | 2, from 2 s after the last write, failure or move |
| Pebble's compaction scheduler | 10 | 0 |
| Transport monitor, index maintenance, membership controller, packing | 6.5 | 0 more: they share the tick's wakeup |
| Transport heartbeats received | 8 | 4 |
| Routers' probes | 9 | 2, from 10 s after a router's last request |
| Metadata poll | 2 | 0.5, after six polls of one leader |
| Raft tick (voters) | 10 | 4 |
| Router tick | 40 | 8 when idle |

The counts follow from the intervals. CPU was measured only for all changes together.

## Measurements

`feeddb local start --nodes-per-region N --routers-per-region 2` on a 32-core machine, with one empty collection. CPU is from the threads'
`schedstat` over 8 s, from 14 s after the last request (20 s for 256). One run each. With 3 nodes a region, on one machine:

| Share of a core | Before | After |
|---|---|---|
| Storage node | 1.44% | 0.55% |
| Voter, mean and highest | 2.11%, 2.73% | 0.86%, 1.11% |
| Router | 1.41% | 0.39% |

On another machine, where the first four clusters ran at the same time:

| Storage nodes a region | Complete answers from every router after | Storage node | Router | Voter, mean and highest |
|---|---|---|---|---|
| 3 | 1.9 s | 0.50% | 0.34% | 0.78%, 0.98% |
| 8 | 2.5 s | 0.41% | 0.43% | 0.69%, 0.95% |
| 32 | 2.9 s | 0.38% | 0.49% | 0.95%, 1.75% |
| 64 | 4.1 s | 0.28% | 0.33% | 0.77%, 1.50% |
| 256 | 10.2 s | 0.27% | 0.43% | 0.68%, 1.24% |

One voter, presumably the leader, which answers every node's poll, stays above the target. So did the busiest of the 765 storage nodes,
at 1.06%. While 768 nodes started, 32 dials of control connections timed out and were repeated.

## Costs

- Proofs of an idle cluster are up to 1.5 s old instead of 1.1 s.
- An election starts after 1.25 to 2.25 s instead of 1 to 2 s, and nodes take up to 2 s to find a new leader.
- The first requests at an idle router can wait for a node that failed in the last few seconds. The first version slowed the probes
  of any router without traffic. Three routing tests then failed, because new routers and those with an open breaker reacted late.
  A router is now idle only after 10 s with no request and no failure.

Pebble's ten wakeups a second have since returned. Avoiding them needed a scheduler that Pebble exports only for its tests, and that starts
a second compaction later than the default does. At 70 to 85 us a wakeup they cost an estimated 0.08% of a core, which does not justify that.

Skipping idle replicas within a tick was not built: it would save 0.13% of a core.

## The leader

The leader's extra CPU is the polls that it answers. Stable polls now wait for a multiple of 500 ms on the wall clock, so that many share a wakeup (2dd931b).
Side by side with 32 nodes a region, that took the busiest voter from 1.71% to 1.11%. Clusters of over 62 nodes also poll less often, at most 31 times a second in all (43e41eb).
With 774 nodes, a missed push is then repaired within 25 s instead of 12.

That second change was measured only on a slow host, with four clusters at once and both changes:

| Storage nodes a region | 3 | 8 | 32 | 64 |
|---|---|---|---|---|
| Storage node | 0.78% | 0.66% | 0.57% | 0.40% |
| Busiest voter | 1.51% | 1.37% | 1.31% | 0.98% |

Storage nodes cost 1.5 times as much there as in the table above. The leader's cost no longer grows with the cluster, but was not shown to be under 1% at every size.
