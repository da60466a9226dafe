# Following the bottleneck on 32 cores

Each round ran the standard workload with 10 million items and `--profile-dir`. The figures are us of server CPU for one
answered query and its writes, from the profiles of one region. The rounds ran on different virtual machines and at
different rates, so a column shows where the time went, not the gain of a commit.

| Part | Roofline | `2081bda`, 10,000/s | `2081bda`, 30,000/s | `933945b`, 30,000/s | `27fe5fe`, 40,000/s offered, half refused | `acff260`, 20,000/s |
|---|---|---|---|---|---|---|
| Index: search and render | about 50 | 259 | 204 | 213 | 226 | 203 |
| Viewers' lists | 2 | 120 | 56 | 78 | 117 | 11 |
| Applying writes, with index and Pebble | 11 to 28 | 124 | 70 | 75 | 258 | 91 |
| Replication, log and fsync | 14 to 34 | 117 | 47 | 46 | 75 | 92 |
| Transport | 15 to 60 | 283 | 111 | 70 | 101 | 141 |
| Go scheduler | 0 | 259 | 63 | 51 | 61 | 124 |
| Routing, HTTP, JSON and read service | 15 | 259 | 138 | 163 | 285 | 221 |
| Process CPU, with what profiles miss | 100 to 220 | 1,737 | 752 | 730 | 1,150 | 946 |

## What each round showed

1. At 10,000 queries/s the cluster already used 17 cores. Transport and scheduler were a third of it, and another sixth
   was invisible to Go's profiler. The write gate failed first.
2. The viewer list cache started empty after a load, and three reads in four missed. Filling it on creation removed that
   cost. Resident memory after the load rose from 12 to 21 GiB over the same commits.
3. In overload the good answers fell as more was offered, from 19,000 to 12,000 a second, because writes were never slowed.
   With write pacing they rise with the offered load, to 45,000, while writes wait for many seconds.
4. A 40 s split merged at 1.6 million applies a second, which extrapolated to 150 s for ten minutes. The real run took 109 s.

## Settings tried

At `a2c8a10`, 1 million items, 45,000 queries/s offered, 7 s, one run each. None was better than the default.

| Setting | Good answers/s per core |
|---|---|
| Default, first and last run | 1,885; 1,637 |
| `--batch-interval=2500us` | 1,536 |
| One router a region | 1,545 |
| `GOMAXPROCS=2` | 1,784 |
| `SCHED_BATCH` | 1,577 |

On two cores, with 100,000 items for 8 s, preemption on wake-up mattered. Local nodes now run under `SCHED_BATCH` when they
outnumber the cores. `GOMAXPROCS=1` was not adopted, because parsing a large write could delay deadline timers; that was not measured.

| Setting | Cores at 500 queries/s | Good at 1,000 queries/s |
|---|---|---|
| Default | 1.19 | 86.7% |
| `GOMAXPROCS=1` | 1.04 | 76.3% |
| `SCHED_BATCH` | 0.92 | 93.6% |
| Both | 0.93 | 99.87% |

## What remains

- The roofline's guess was half right. Sockets and wake-ups are the largest gap below saturation, but the index stays at four
  times its estimate, and above its own benchmark. Cold caches in processes that share cores are the suspected cause.
- From 20,000 to 30,000 queries/s, each further query costs only 200 us. The rest is a cost that falls as batches grow, so fewer
  goroutine handoffs, or one process for a region's router and storage, should gain more than faster search.
- In every overloaded run 4.5 to 7.5 cores were idle. In runs at 20,000 queries/s, 30 to 80 threads were runnable beside idle cores.
  The cause was not found. Pinning did not remove it.
- Late answers are attributed to the router, the sockets or the load generator, but none was traced further.
