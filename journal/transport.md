# The cost of a call between nodes

The pacing and the GOMAXPROCS settings below were later replaced: see [event-loop.md](event-loop.md).

## Problem

The design budgeted 60 us for all calls of a query, from a loopback round trip of 22 us. That figure holds for threads that never
sleep. The first transport allocated nothing, had no timer or goroutine per call, and combined whatever queued during a write. It
took 13 us a call with two cores saturated, but **109 us** at 10,000 calls/s a connection on 32 cores, and 284 us at 1,000.

With idle cores nothing ever queues, so every frame wakes a writer, the peer's reader, a worker and the runtime's monitor thread. In
a profile at a low rate, switching and waking threads was 45% of all samples, and the monitor thread alone 17%. "Batch with no
timer" was wrong: it batches only once the machine is already overloaded.

## Ways to write

`go test ./internal/transport -run '^$' -bench Calls -batch-interval 1ms`: Poisson arrivals, each a fan-out to three processes, 2 KB out and
3 KB back. Medians of three runs on a 32-core virtual machine with GOMAXPROCS 6. CPU is for both ends and the arrival generator.

| Variant | us a call at 1,000/s | at 4,000/s | at 10,000/s | p50 / p99 at 10,000/s, ms |
|---|---|---|---|---|
| First version | 284 | 177 | 109 | 0.4 / 0.8 |
| Write on the caller's goroutine | 257 | 172 | 114 | 0.5 / 2.8 |
| At most one write per 0.5 ms | 286 | 122 | 69 | 0.9 / 1.8 |
| Raw system calls | 192 | 126 | 83 | 0.3 / 0.7 |
| Raw, and write on the caller's goroutine | 170 | 122 | 89 | 0.5 / 2.3 |
| Raw, and yield before writing | 193 | 124 | 87 | 0.4 / 0.7 |
| Raw, one write per 0.25 ms | 208 | 122 | 71 | 0.6 / 1.3 |
| Raw, one write per 0.5 ms | 178 | 87 | 47 | 0.8 / 1.7 |
| **Raw, one write per 1 ms** | 173 | 67 | **35** | 1.4 / 2.8 |

- Writing on the caller's goroutine was the expected winner. It gains 10% at low rates, but serializes a fan-out and triples p99. It was not kept.
- Raw system calls (`internal/rawsocket`) gain a quarter to a third, and the HTTP listener uses them too. The monitor thread now
  sleeps until the next timer or file operation, and preempts nothing until then.
- Pacing trades 1 ms of a 50 ms deadline for more than half of the CPU. The rows above pace always. It gains little at 1,000/s, so the final
  version paces only above two frames per interval. Clients in a closed loop lose throughput to the added latency;
  `--batch-interval 0` is for them.

With raw system calls and no pacing, at 1,000/s and 10,000/s:

| Change | us a call |
|---|---|
| None | 192, 83 |
| GOMAXPROCS 2 | 171, 70 |
| GOMAXPROCS 32 | 206, 85 |
| Mutual TLS | 220, 92 |
| A simulated round trip of 12 ms (measured p50: 13.3 and 12.8 ms) | 224, 83 |

The simulated delay is cheap because it is only a due time on the batches of the ordinary send queue.

## Timer slack and GOMAXPROCS on two cores

After those changes, the Go scheduler was still 28% of a whole cluster's CPU at 300 queries/s, and the monitor thread 10%. Both sleep for
a few microseconds at a time. Linux's timer slack stretches such sleeps, and a child process inherits it.

Server cores for `feeddb bench --items 50000 --rate 300 --duration 12s`, pinned to two cores. Each of three runs had all eight variants side by side on one 32-core machine:

| Timer slack | GOMAXPROCS 2 | GOMAXPROCS 1 |
|---|---|---|
| 0.05 ms (Linux's default) | 0.88, 0.96, 0.98 | 0.77, 0.82, 0.81 |
| 0.25 ms | 0.82, 0.89, 0.90 | 0.69, 0.76, 0.78 |
| 0.5 ms | 0.78, 0.82, 0.86 | 0.65, 0.67, 0.77 |
| 1 ms | **0.74, 0.77, 0.81** | 0.60, 0.68, 0.73 |

A slack of 1 ms saves 16 to 20%, and lowered query p50 and p99 in all three runs. GOMAXPROCS 1 would save another 10 to 19%. It is not the default,
because with one processor a single long goroutine delays every deadline timer by Go's 10 ms time slice. That risk was not measured.

`SCHED_BATCH` keeps a woken thread from preempting the one that woke it. Single runs of 8 s on two cores with 100,000 items, without the
slack, and with the load generator in the same class:

| Variant | Server cores at 500 queries/s | Good answers at 1,000 queries/s |
|---|---|---|
| Default | 1.19 | 86.7% |
| GOMAXPROCS 1 | 1.04 | 76% |
| **`SCHED_BATCH`** | 0.92 | 93.6% |
| Both | 0.93 | 99.87% |

It gained nothing on 32 cores, so the launcher uses it only when nodes outnumber cores. Its gain on top of the slack is not measured.
`GOMAXPROCS=1 feeddb local start` gives the last row's settings.

## TLS

Server cores at 300 queries/s on a shared two-core machine, alternating: 0.99, 0.95 and 0.95 without TLS, and 1.00, 1.08 and 0.88 with it.

## Inconclusive

Three runs of the whole cluster at 30,000 queries/s on 32 cores fell on a host that withheld 2 to 5 cores on average. One setting gave 12% to
74% good answers, so they do not rank batch intervals of 0, 1 and 2 ms. A slack of 0.5 ms beat the default in all three, always running right after it.
With TLS the cluster was overloaded in all three (0% to 32% good answers). The suspected cause is a handshake for each connection
that the open-loop generator adds once answers are late; it was not confirmed.
