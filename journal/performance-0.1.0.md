# Performance of 0.1.0

Unless stated, each figure is one run on a virtual machine with 32 cores (AMD EPYC), which also runs the load generator.
The cluster has three `near` regions, each with 3 storage nodes and 2 routers. Hosts are shared: capacity differed by up to a factor of two
between them, and some withheld several cores. [The benchmark](../docs/benchmark.md) defines the workload and the gates.
No run of feeddb on this page gave a wrong answer or lost a write.

## Targets

| Target | Measured | Met |
|---|---|---|
| 60,000 queries/s and 300,000 ops/s with every gate, for 60 s | 64,000 on one host. On another, 60,000 passed twice, and failed once while the host was busy | On quiet hosts |
| 2,500 good answers/s per server core | 3,077 to 3,427 in those passing runs | Yes |
| Query p99 at most 15 ms | 13.9 ms at 64,000; **15.5 and 15.7** on the other host | On one host |
| 5 times Redis's good answers per core | 5.9 times | Yes |
| Ten times the items cost at most 1.5 times the CPU | At 60,000 queries/s, 315 us a query with 1 million (feeds only) and 321 to 350 with 10 million, on different hosts | Yes |
| 62 million items on a node: 250 bytes each, serving within 60 s | 240 to 249.5 bytes; 51 s with a cold page cache ([method](store-write-path.md#a-whole-node)) | Yes |
| 99.9% complete with 1% stalls at fan-out 64 | 100% for calls; 99.96% for whole nodes | Yes |
| A node killed or paused at 42,000 queries/s: none late or blank | None late or blank. Writes resume within 0.6 s | Yes |
| Twice the capacity keeps 90% of the good answers, and is normal 2 s later | **83** to 115% on quiet hosts. Afterwards about 99% are good while [delayed writes drain](#overload) | Partly |
| Replicas agree 15 s after a 10-minute split (the promise is 30 s) | Current after 15.1 s, and digests compared after **18.4 s**. On a busy host, **26.3 and 30.4 s** | No |
| Import of 50,000 items/s per server core | 39,500 to 47,900, and as little as 26,600 on busy hosts. Most goes to the three replicas' indexes and stores | No |
| Each further node adds 15 us of router CPU | 6 to 10 us from 4,000 queries/s; **21 us** at 1,000 | Under load |
| Four times the machines serve 3.2 times the answers | 3.7 to 4.8 on small separate machines; 3.0 on pinned cores | Partly |

## Standard workload

Plain `feeddb bench` at `5f9dcda`, on a quiet host, passed every gate for 60 s with 10 million items in 17 GiB:

| Queries/s | Good | p99 ms | Late; slowest ms | Write p99 ms by region (limit) | Server cores | Good/s per core |
|---|---|---|---|---|---|---|
| **64,000** | 99.998% | 13.9 | 0; 32 | 28, 28, 39 (32, 32, 42) | 18.7 | **3,427** |

An idle process paused four times, for up to 6.1 ms. Write latency is the first gate to fail, once
[requests queue in front of the routers](peak-write-latency.md). The slowest hosts reach that at about 42,000 queries/s.

### Against the baseline

`feeddb bench --items 10000000 --rate RATE --duration 60s`, three alternating runs with each commit near its capacity. The host was busy during the third pair,
and withheld 2.3 cores from its second run. Only the newer commit runs its nodes [below the load generator's priority](../docs/benchmark.md).

| Commit | Queries/s | Good/s per core | Good | Late | p99 ms | Write p99 ms, regions a and b | Every gate |
|---|---|---|---|---|---|---|---|
| `2081bda` (`baseline`) | 30,000 | 1,320; 1,303; 1,167 | 99.91%; 99.69%; 85% | 313; 485; 5,089 | 30; 39; 51 | 53; 66; 138 | Never |
| `5f9dcda` | 60,000 | 3,099; 3,077; **1,537** | 99.99%; 99.98%; **49%** | 0; 0; **200** | 15.7; 15.5; 32 | 31; 31; **14,600** | Twice |

The ratio of the medians is **2.4**. The 200 late answers waited in the load generator.

With `--items 1000000 --rate 20000 --warmup 2s --duration 10s` for both, `42b8b68` served 1,688, 1,909 and 1,891 per core. The baseline, alternating, served 927 and 933;
its first run gave no result within 50 s.

### Two cores

`taskset -c 0,1 feeddb bench` loads 200,000 items. At `fc4d1cb` it passed every gate at 469 queries/s (749 per core), and at 938 (1,087 per core) with
`GOMAXPROCS=1`, which storage nodes get by default on such a machine. Write latency is the gate that ends the search.

An overload there also slows the routers and the load generator, so a few answers are late or blank. Means of 16 clusters on two cores each, at `5f9dcda`,
with `--items 50000 --rate 1000 --warmup 1s --duration 3s`. [Slower hosts do worse](congestion.md#two-cores).

| Scenario | Good answers/s | Incomplete | Late | Blank |
|---|---|---|---|---|
| `overload`, 2,000 offered | 1,812 | 4.4% | **0.11%** | **0.27%** |
| `write-burst`, during its second | 782 | 15% | **1.4%** | **1.6%** |

## Against Redis

Feeds and writes on 1 million items, side by side at `64dcc61`: `DURATION=6s FEEDDB_RATES=2500,10000,20000,40000,60000
REDIS_RATES=60,100,140,180,220,270 benchmarks/compare-redis.sh DIRECTORY`. Redis's rates are for each copy.

![p99 latency against offered load](figures/latency-by-load.svg)

| System | Queries/s | Good/s per core | feeddb over this, at 20,000; at 60,000 |
|---|---|---|---|
| feeddb, every gate passed | 20,000 | 1,890 | |
| feeddb, write gate failed | 60,000 | 3,176 | |
| Redis, 3 copies, pipelined merge, 99.3% good | 810 | 323 | **5.9**; 9.8 |
| Redis, 3 copies, Lua merge, 98.5% good | 540 | 244 | 7.7; 13 |
| Redis, 1 copy, pipelined merge, in a separate run | 370 | 410 | 4.6; 7.7 |

These are Redis's best figures at any rate tried. feeddb's step at 40,000 had 346 late answers, which were not traced.
[The journal](redis-peer.md) describes Redis's layout.

## Other workloads

`feeddb bench --items 2000000 --rate 30000 --duration 1200ms --warmup 300ms --scenario NAME` at `259bcd0`. The cost is the
slope of all server CPU between 1,500 and 6,000 such queries/s, where a feed costs 400 us. Differences below 30% are noise.
With 1% of any kind mixed into 30,000 queries/s, no standard answer was late. A later repeat of five kinds on a slow host gave the same costs. There,
one answer was late and **14 to 20% of the queries failed**, presumably with 429, in the second after the load rose twentyfold.

| Scenario | Cost in feeds |
|---|---|
| `heavy-viewer` | 4.3 |
| `limit-500` | 2.6 |
| `page-after`, `page-exclude`, `no-match`, `ties`, `new-viewer` | 1.2 to 1.4 |
| `rare-language`, `time-window`, `search`, `disjoint-words`, `chinese`, `japanese`, `thai` | 0.8 to 1.2 |
| `entity-reads` | 0.6 |

In the [index](../docs/internals/index.md) alone, five kinds of query cost 7 to 21 times a feed.

| Case | Result |
|---|---|
| `hot-item` | 31 us an op, as for standard ops |
| `single-ops` | 336 us an op at 15,000 ops/s: 2.6 times batches at that rate, and 11 times batches at 150,000 |
| `write-burst` at 42,000 queries/s (`5f9dcda`) | None late or blank; 520 queries refused. Write p99 3.4 s |
| Viewers' lists 11 times the cache (`--server-arg=--list-cache-mib=3`) | 31% more CPU, with the files in the page cache (`eea7ea6`) |
| `profile-change` at 42,000 queries/s (`eea7ea6`) | 100% good |

## Faults

`feeddb bench --items 1000000 --rate 42000 --warmup 1s --duration 4s --scenario NAME` at `5f9dcda`: about 168,000 queries a row, and no blank answer.
The last column gives the worst of the other runs, at that commit or the one before, while hosts withheld up to 8 cores.

| Scenario | Good | Late | Max ms | Notes | On busy hosts |
|---|---|---|---|---|---|
| `kill-node` | 100% | 0 | 45 | Write p99 280 ms. Its return: 100% | Its return: 99.95% |
| `pause-node` | 100% | 0 | 44 | Write p99 538 ms. Its return: **99.2%** | 99.99% |
| `slow-disk` | 100% | 0 | 38 | Write p99 329 ms | 100% |
| `kill-node`, `far` | 67% | 0 | 51 | Exactly its shards are named. Write p99 567 ms | 622 refused |
| `pause-node`, `far` | 67% | 0 | 48 | Write p99 788 ms | 6,041 refused; write p99 **1.2 s** |
| `lose-region` | 99.6% | 114 | 73 | The late queries were in the killed routers | 288 late |
| The region's return | 53% | 0 | 50 | Stale for 4.2 s; 184 incomplete, 158 failed | **10,955** failed, **19** late, **8** blank |
| `slow-calls` | 38% | 0 | 57 | Under 5% extra calls | **16,009** refused, **6** late, **1** blank |
| `packet-loss`, twice | 99.8%; 99.99% | **7**; 0 | 66; 49 | Under 5% extra calls | **78%** good, **11** late |
| `flapping-link`, `flapping-node` | 100% | 0 | 16, 40 | | **10** late |
| `pause-router` | 97.3% | 3,719 | 523 | The router stops for 500 ms. **618** became late behind its backlog. Normal after **1.6 s** | |
| `restart-routers` | 93% | 794 | 104 | Each late query had waited for a killed router | **317** more late; normal after **4 s** |
| `expensive-queries` | 100% | 0 | 16 | | **85%** good, **41** late |

Apart from router outages, most late answers had left their router in time, and waited for a thread of the load generator. The traced ones came from
[pauses of single cores](late-answers.md#pauses-of-one-core).

With `far` regions at 52,000 queries/s, a restarted node served again after 3.4 to 5.7 s in 15 runs of `ffcede7`, with no late or blank answer. Up to 15,615 queries failed meanwhile.

![Breaker states over time](figures/breaker-states.svg)

Complete answers with `--nodes-per-region 64 --rate 500 --duration 6s` at `b0b1e82`, and the share of hedges:

| Scenario | `no_hedging` | `unlimited_hedging` | Default |
|---|---|---|---|
| `stalls` | 52.7% | 100% (1.0%) | 100% (1.0%) |
| `node-stalls` | 87.9% | 99.97% (1.0%) | 100% (1.1%) |

In runs of 20 s at `5f9dcda`, the default gave 100% (1.1%) for `stalls`, and 99.96% (1.9%) twice for `node-stalls`. None was late.

### Overload

`feeddb bench --items 1000000 --rate RATE --warmup 2s --duration 8s --scenario overload` offers twice the rate, here chosen near each host's capacity.
The first row is a step of plain `feeddb bench`, and those at 48,000 lasted 10 s. No answer was blank.

| Commit, host | Rate | Good answers/s at twice that | Kept | Late |
|---|---|---|---|---|
| `5f9dcda`, quiet | 64,000 | 52,900 | **83%** | 0 |
| `5f9dcda`, quiet | 54,000 | 46,100; 49,400; 53,900 | **85%**; 91%; 100% | 0 |
| `02b7364`, quiet, probably below its capacity | 48,000 | 52,700; 55,000 | 110%; 115% | **89**; 0 |
| `5f9dcda`, up to 3.7 cores withheld | 48,000 | 39,800; 42,600; 59,200 | **83%; 89%**; 123% | **5; 194; 213** |
| `b2cfad3`, up to 4.8 cores withheld | 48,000 | 35,700; 37,800; 37,900 | **74%; 79%; 79%** | 0; **45**; 0 |

All but 5 of the late answers waited in the load generator. A refusal costs a router a fifth of an answer, so a saturated router loses throughput to the excess.
The routers grew by at most 64 MiB in the fourth row, and write p99 was about 4 s. In the seconds afterwards the delayed writes drained, and 98.9 to 99.9% of the answers
on quiet hosts were good. That **fails the recovery gate**, which needs 99% in every 100 ms.

Where storage nodes are the limit instead (three on one core, at 12,000 and 28,000 queries/s), none was late and **4** of 120,000 were blank.

### Restarts and long runs

`feeddb bench --items 500000 --rate 20000 --duration 5s --warmup 2s --scenario rolling-restart` had no failed, degraded or late answer
in six runs at `171b2aa` and one at `5f9dcda`, of about 570,000 queries each.

With a one-minute retry window, memory and disk use level off in a 30-minute run at 2,000 ops/s on two cores:
`go test ./internal/server -run LevelOff -soak 30m -timeout 40m -v`.

### A 10-minute split

`feeddb bench --items 10000000 --rate 30000 --duration DURATION --warmup 2s --scenario split` at `657c711`, on 32 cores with 128 GiB:
300,000 ops/s and 500 ms of skew. Every counter was exact.

| After the heal | 600 s split | 60 s split | Target |
|---|---|---|---|
| Every shard is current | 15.1 s | 3.0 s | |
| Digests have been compared and agree | **18.4 s** | 5.2 s | 15 s; the promise is 30 s |
| Query p99, usually 7.4 ms | 14.3 ms | 10.2 ms | Twice its usual value |
| Answers | None late or blank; 34 incomplete and 15 failed | All good | |
| Growth of the servers' memory | **3.1 GiB** | 0.9 GiB | None with the backlog |

Before the longer split healed, the host withheld up to 14 cores: those phases failed their gates, and 0.7% of the ops were not sent. The usual p99 is therefore from the shorter run.
The merge is bound by CPU, at about 0.7 us an apply. At `5f9dcda`, while a host withheld 2 to 6 cores, every shard was current after **26.3 s**, and the digests, equal at once, returned after **30.4 s**.
That merge had a p99 of 28 ms, no late answer and **4.9 GiB** of growth. Its split had 456 late answers in 18 million.

With `--items 1000000 --duration 20s` at `5f9dcda`, `split-live` and `split-crash` end with equal digests and exact counters, and have no late or blank answer.
Their p99 in the merge is **26.5 and 18.8 ms**, against 7.5 and 7.9.

## Node count

`feeddb bench --items 200000 --nodes-per-region N --rate RATE --warmup 3s --duration 2s --scenario parts` at `5f9dcda`. At least 99.9% of the answers were good in every run, and none was late.
Start-up, idle CPU and open files are from [separate runs](idle-cpu.md).

![CPU for one query against the node count](figures/cpu-by-node-count.svg)

| Storage nodes a region | Complete answers after | Idle CPU of a storage node | Open files a process | Router; storage ms a query at 1,000 queries/s | At 4,000 | At 12,000 |
|---|---|---|---|---|---|---|
| 3 | 1.9 s | 0.50% | 63 | 0.54; 0.57 | 0.29; 0.37 | 0.18; 0.27 |
| 8 | 2.5 s | 0.41% | 69 | 0.69; 1.11 | 0.41; 0.65 | 0.21; 0.37 |
| 32 | 2.9 s | 0.38% | 74 | 1.14; 2.78 | 0.59; 1.59 | 0.34; 0.89 |
| 64 | 4.1 s | 0.28% | 76 | 1.60; 4.99 | 0.73; 1.69 | 0.72; 1.86 at 6,000 |
| 256 | 10.2 s | 0.27% | 92 | 11.6; 41.4 at 200 | | |

From 3 to 32 nodes, each adds **21 us** of router CPU at 1,000 queries/s, 10 us at 4,000 and 6 us at 12,000, because a busy router
[puts several calls in one write](fan-out.md). The idle schema leader uses **1.0 to 1.5%** of a core.

With 64 nodes, searches cost more for 3 s after the import, and slow hosts then refuse up to 60% of 4,000 queries/s.

## Capacity with more machines

`scripts/measure-capacity.sh FEEDDB NODES READERS --items 500000 --duration 3s --warmup 1s --rate RATES` treats each core as a machine.
The [separate machines](multi-machine.md#capacity-again) had one core each and TLS, with routers elsewhere.

| Storage machines a region | Most good answers/s on pinned cores | On separate machines, three runs of 2 s |
|---|---|---|
| 1 storage node | 14,365 | 5,434; 4,646; 4,963 |
| 1 storage node and 3 readers | 43,663 | 20,374; 22,515; 19,729 |
| Ratio (the target is 3.2) | **3.0** | 3.7; 4.8; 4.0 |

Fixed costs raise the ratio on such small machines, and none of those runs met the write gate. The storage node takes all of its region's writes, which limits the ratio.
Spreading the shards over four storage nodes [does worse](read-replicas.md).

On six 4-core servers with TLS, the standard workload at 2,000 queries/s passed every gate on `near`. On `far` it had **3** late answers and missed write p99 in two regions.
Power loss on one and on all servers, a replaced machine and a split with skewed clocks [violated no guarantee](multi-machine.md#faults-again).
