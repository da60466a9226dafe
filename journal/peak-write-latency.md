# Write latency at the peak

## Problem

At 60,000 queries/s the only gate that failed on a quiet host was write p99: 34 to 38 ms against a limit of 32, with 7 to 9 cores idle.
[Group commit](group-commit.md) had blamed storage nodes that wait for cores. That was the smaller half.

## Method

A temporary build kept a histogram of each step in shared memory, and read its settings from there. One run with 10 million items then cycled through
8 to 11 variants, for 0.4 to 2 s each and 3 to 22 times, so that a variant met the same host and the same checkpoints as the others. `perf` recorded
context switches and disk requests. Only rows of one table are comparable, and a p99 varies by about 3 ms on a quiet host and 10 on a busy one.
Write latencies are for regions a and b, as p50 / p99 in ms.

## The routers were the bottleneck

A write took 25.5 / 57 at the client but 21 / 35 once a router had read it. Requests queued in front of routers that used only 1.2 cores each.
Their two workers were runnable far longer: twelve threads on nine cores waited 2.9 cores' worth in run queues. A worker that met the loop's mutex locked also
slept for the whole timer slack of 0.5 ms, because another processor takes a readied goroutine only after a short sleep.

| Variant | Router cores | Waiting for cores | Write | Query |
|---|---|---|---|---|
| Before | 6.8 | 2.5 | 23.0 / 61 | 7.8 / 40 |
| No timer slack, as in all rows below | 7.1 | 2.8 | 22.8 / 57 | 7.2 / 37 |
| A core for each router, and one shared by two | 6.6 | 3.2 | 23.0 / 45 | 6.8 / 29 |
| Two cores for each router, taken from the storage nodes | 6.8 | 1.4 | 23.1 / 43 | 6.5 / 26 |
| **A second worker only after 1.5 ms without a sleep** (72441f4) | 6.0 | 0.6 | 22.5 / 43 | 6.8 / 25 |

The kernel's default slack of 50 us did as well as none, so the systemd unit, which routers share, no longer raises it.
A delay of 4 ms saved no more CPU and added 1 ms. After this change neither way of pinning helped, and two cores for each router took p99 from 29 to 44.

Three routers a region, each within one core, do better still: 20.0 / 29 and 4.9 / 11 on 6.1 cores, in a separate and quieter run. The default stays two,
so that the benchmark also measures a router at its limit. A loop for each core with its own connections would give one process the same gain; it was not built.

## The log

On ext4 without a journal a commit was four disk requests in a row: the data, two blocks of metadata and a flush. The first write to a block that `fallocate`
has reserved converts its extent. Padding [had been removed](group-commit.md#padding-segments-with-zeros-built-and-removed) because it saved little CPU,
but at the peak each request is one more wait for a core.

| Variant | Commit | Write | Storage cores |
|---|---|---|---|
| Before | 0.6 / 4.2 | 20.9 / 31.3 | 13.0 |
| **512 KiB of zeros with a small record that reaches new blocks** (89f07e5), as in all rows below | 0.4 / 3.7 | 20.4 / 29.1 | 12.9 |
| **Commits 0.5 ms apart instead of 1.5** (d8c0a6e) | 0.4 / 2.8 | 20.0 / 27.1 | 13.0 |
| The same, and pushes 1.5 ms apart instead of 2.5 | 0.4 / 3.2 | 19.3 / 30.8 | 13.2 |

The zeros double the log's data for records under 128 KiB. Imports and merges write larger ones.

## Huge pages for the Go heap

They had saved routers 7%. In a virtual machine, however, the first touch of one took 8 to 35 ms, in whichever request made the heap grow, so 8ba1bb8 removed them.
Touching 64 MiB (256 on storage nodes) at the start avoids that, but saved only about 2% between paired nodes, and was not kept.

## No gain

| Guess | Result |
|---|---|
| Nobody polls the network while a reader runs queries, so wake another processor first | Timers 0.3 ms earlier at p99; writes unchanged |
| Yield the core after every sixth query | 0.2 ms off p50, and queries 0.3 ms slower |
| GOMAXPROCS 8 for storage nodes, or 3 for routers | More waiting for cores, the same latency |
| Two cores for each storage node | 10% less storage CPU, but p99 at the origin 34 instead of 28 |
| No partition of the cores | p50 30.5 instead of 25.5 |
| A time slice of 0.1 ms | Within the noise |
| Deleted tables and segments block the disk with discards | They do, for up to 18 ms, but few slow writes coincide with one |

## What remains

The host. In one 90 s run, 2 s windows in which it withheld under 0.5 cores had 0 to 89 writes over 32 ms, where p99 allows about 40 in these two regions.
Windows with over 3.5 cores withheld had 1,100 to 2,300. The kernel also leaves woken threads behind busy ones: when a storage thread had waited over 1 ms, five of
the 18 storage cores were idle on average.

The target is still missed: three 60 s runs of cdd3e73 had a write p99 of 86, 32.5 and 39 ms, with the routers on 7.8, 6.0 and 6.7 cores.
A last series at 3b520c5 alternated 54,000 queries/s with two routers a region and 60,000 with three. It decided nothing, because the host withheld 4 to 18 cores:
50, 40 and 68% of the answers were good in the first, and 9, 43 and 69% in the second.

After the [changes to admission](congestion.md), and with the nodes below the generator's priority, 5f9dcda passed every gate at 60,000 in two of three runs, and at 64,000 on another host.
Hosts differ too much to attribute that. At 20,000 queries/s, cdd3e73 had served 2.3 times as many answers per core as the baseline.
