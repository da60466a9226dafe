# Earlier figures of 0.4.0

The manual had these tables while 0.4.0 was being built. The load generator did not yet choose routers or hedge as the clients do.
[docs/performance.md](../docs/performance.md) has the current figures.

The figures are from commit `196a6b2`, on virtual machines with 32 cores (AMD EPYC) that also run the load generator. The cluster has TLS, default settings and three `near` regions
with 2 routers each. [The benchmark](../docs/benchmark.md) defines the workload and the gates. Hosts are shared and differ by up to two times, so compare only within a table.

**The peak of 60,000 queries/s and 300,000 ops/s does not pass the gates on one machine.** No answer was wrong in any run below.

## Standard workload

Each cell has the median and then the worst of three runs, which alternated with 0.3.0 under one load generator. Latencies are p99 in ms, for writes in the worst region.
The workload sends its batches as `eventual`, which takes about 80 ms longer with 32 nodes. Version 0.3.0 has no such class, and treats them as `immediate`.

`RATE=12000,30000,60000 scripts/measure-peak.sh ./feeddb --items 10000000 --warmup 8s --duration 20s`, with 32 storage nodes a region:

| Version | Queries/s | Good % | Good/s per core | Late | Query | `immediate` write | Batch | Router + storage cores | Runs with every gate |
|---|---|---|---|---|---|---|---|---|---|
| `196a6b2` | 12,000 | 100; 100 | **1,175**; 1,070 | 0; 0 | 13; 14 | 31; 33 | 111; 112 | 3.9 + 6.3 | 3 |
| `196a6b2` | 30,000 | 99.94; 97.9 | 1,666; 1,621 | 7; 412 | 24; 41 | 47; 81 | 141; 179 | 8.6 + 9.3 | 1 |
| `196a6b2` | 60,000 | 78.5; 68.1 | **2,176**; 1,796 | 4,263; 8,228 | 52; 60 | 93; 114 | 182; 317 | 11.6 + 9.9 | 0 |
| 0.3.0 | 12,000 | 99.999; 99.998 | 711; 665 | 0; 0 | 19; 22 | 83; 90 | 106; 110 | 4.6 + 12.3 | 0 |
| 0.3.0 | 30,000 | 98.7; 93.4 | 1,322; 1,175 | 69; 262 | 42; 47 | 83; 107 | 343; 399 | 9.1 + 13.3 | 0 |
| 0.3.0 | 60,000 | 52.8; 32.9 | 1,258; 819 | 16,666; 40,835 | 80; 114 | 19,284; 21,692 | 19,464; 21,709 | 11.5 + 13.2 | 0 |

These runs last 20 s, where the benchmark asks for 60. One run of 60 s at the peak, on another machine, gave only **48% good**, at 1,261 per core. [Where the time goes](time-table.md) has its table.

The same with `--items 2000000 --nodes-per-region 3 --duration 15s`:

| Version | Queries/s | Good % | Good/s per core | Late | Query | `immediate` write | Batch | Router + storage cores | Runs with every gate |
|---|---|---|---|---|---|---|---|---|---|
| `196a6b2` | 30,000 | 100; 100 | **2,521**; 2,487 | 0; 0 | 6.6; 6.7 | 33; 34 | 52; 53 | 6.0 + 5.9 | 3 |
| `196a6b2` | 60,000 | 99.94; 97.2 | 3,014; 2,790 | 0; 399 | 17; 32 | 50; 77 | 71; 103 | 11.7 + 8.3 | 0 |
| 0.3.0 | 30,000 | 100; 100 | 2,305; 2,267 | 0; 0 | 7.8; 8.3 | 38; 85 | 40; 91 | 6.2 + 6.6 | 2 |
| 0.3.0 | 60,000 | 97.2; 79.4 | 2,715; 2,323 | 0; 275 | 30; 38 | 76; 136 | 91; 210 | 12.2 + 9.1 | 0 |

The host withheld CPU from each table's first run of 0.3.0, which gives most of its worst figures.

## If every write is immediate

`--scenario immediate-writes` at 12,000 queries/s, with 2 million items and 32 nodes a region, by the same method. It has not become cheaper, and no run met the gate on writes.

| Version | Good % | Good/s per core | Write p99 ms |
|---|---|---|---|
| `196a6b2` | 100; 99.996 | 726; 710 | 63; 80 |
| 0.3.0 | 99.997; 98.1 | 762; 657 | 52; 130 |

## Faults

One run of each version, with `--items 1000000 --rate 12000 --warmup 8s --duration 20s --scenario slow-machines` and 32 nodes a region. Every node loses 5 to 40% of its time in short pauses.
Only `196a6b2` also gets the scenario's jitter on its links.

| Version | Good % | Refused or failed % | Late | Write p99 ms: `immediate`; batch |
|---|---|---|---|---|
| `196a6b2` | 88.7 | 9.6 | 1,245 | 91; 196 |
| 0.3.0 | 84.6 | 10.8 | 5,548 | 129; 163 |

## A node with 62 million items, at `196a6b2`

One run of `feeddb bench --dense --viewers 10000 --sweep --scenario for-you,for-you-topics,unproven-search --rate 1500 --warmup 12s --duration 10s`.
Each node has 3 cores and gets 500 queries/s, without writes. An item takes 260 bytes of memory with one rank profile, and 340 with two.

| Query | Good % | p99 ms | CPU on the node, with its wakeups |
|---|---|---|---|
| A search that the top tier cannot prove | 100 | 3.8 | 0.29 ms |
| A For You page | 100 | 9.1 | 1.2 ms |
| The same with ten summed topic boosts | **47.6**, and 0.5 blank | 50 | 6.9 ms, under overload |

## Personalised pages on three cores

The [scenario](../docs/benchmark.md) `personalised` has 40 weights, a rerank of 200 with spacing, and two explored hits. With a million items and three nodes a region, all on three shared cores at 1,500 queries a second,
a page took 1.05 to 1.37 times the servers' CPU of a standard feed in five runs. In the quietest that was 572 µs against 417. Expect a higher ratio on a busy cluster, where a feed costs less.
In four runs one call answered 98.2% to 100% of the pages, and 95.5% to 100% under the standard writes. On an overloaded machine it was 84% and 67%.

## Figures of `0d75a00` and `9abd641`

These replaced the tables above, and preceded viewer copies, live heads and similarity. "This one" is the commit that each section names.

### Standard workload

Each cell has the median and then the worst of three runs, which alternated with 0.3.0. One load generator served both versions, and chose routers and hedged as the clients do. Latencies are p99 in ms, for writes in the worst region.
The workload sends its batches as `eventual`, which takes about 80 ms longer with 32 nodes. Version 0.3.0 has no such class, and treats them as `immediate`.

Commit `0d75a00`, with 32 storage nodes a region: `RATE=30000,60000 scripts/measure-peak.sh ./feeddb --items 10000000 --warmup 8s --duration 60s`

| Version | Queries/s | Good % | Good/s per core | Late | Query | `immediate` write | Batch | Router + storage cores | Runs with every gate |
|---|---|---|---|---|---|---|---|---|---|
| This one | 30,000 | 99.87; 99.79 | **2,204**; 2,196 | 39; 51 | 27; 28 | 46; 66 | 137; 155 | 5.6 + 7.9 | 0 |
| This one | 60,000 | 80.5; 74.6 | 2,212; 2,036 | 2,442; 3,648 | 49; 50 | 722; 890 | 1,358; 1,695 | 9.9 + 11.9 | 0 |
| 0.3.0 | 30,000 | 86.9; 70.9 | 1,195; 958 | 722; 789 | 46; 49 | 108; 317 | 163; 341 | 8.0 + 13.8 | 0 |
| 0.3.0 | 60,000 | 33.8; 19.3 | 1,001; 631 | 140,120; 324,243 | 103; 121 | 59,113; 61,833 | 59,572; 62,161 | 9.1 + 10.8 | 0 |

Every run of this version missed the gates on good answers, late answers and `immediate` writes. At 60,000 each also missed that on `eventual` writes, and **`own_writes`: some feeds lacked their viewer's acknowledged write**.
[Where the time goes](time-table.md) has the steps of a query.

All further tables of three runs are from commit `9abd641`, with `--items 1000000 --warmup 8s --duration 12s`, where the benchmark asks for 60 s.

| Version | Nodes a region; queries/s | Good % | Good/s per core | Late | Query | `immediate` write | Batch | Router + storage cores | Runs with every gate |
|---|---|---|---|---|---|---|---|---|---|
| This one | 32; 12,000 | 100; 100 | 1,395; 1,302 | 0; 0 | 13; 13 | 29; 31 | 112; 112 | 3.4 + 5.2 | 3 |
| This one | 3; 60,000 | 99.993; 99.987 | **3,197**; 3,120 | 0; 0 | 11; 11 | 39; 46 | 58; 64 | 10.9 + 7.9 | 1 |
| 0.3.0 | 32; 12,000 | 99.96; 99.87 | 719; 641 | 0; 0 | 27; 30 | 45; 54 | 59; 105 | 5.0 + 11.7 | 1 |
| 0.3.0 | 3; 60,000 | 90.8; 87.3 | 2,524; 2,449 | 0; 98 | 32; 32 | 77; 81 | 88; 88 | 12.6 + 8.8 | 0 |

With 3 nodes, two runs of this version missed the gate on `immediate` writes. The host withheld CPU from each table's first run of 0.3.0, and less from the second table's first run of this version.

### If every write is immediate

`--scenario immediate-writes` at 12,000 queries/s, with 32 nodes a region. It costs about as much as in 0.3.0, **its writes are slower**, and no run met the gate on writes.

| Version | Good % | Good/s per core | Write p99 ms |
|---|---|---|---|
| This one | 100; 100 | 811; 746 | 63; 66 |
| 0.3.0 | 100; 99.92 | 767; 694 | 48; 53 |

### Personalised pages

These runs precede the scenario's similarity, which [raises the cost](similarity.md#the-whole-page).
`--scenario personalised --warmup 6s --duration 8s` at 20,000 queries/s, with 32 nodes a region. A page costs 2.6 feeds, and 2.8 in the worst run.
Every run missed the gates on good answers, late answers and one call for 95% of the pages.

| Query | Good % | Server CPU above idle, µs | With one call, % |
|---|---|---|---|
| A standard feed, without writes | 100; 100 | 265; 290 | 100; 100 |
| [A personalised page](../docs/internals/personalised-pages.md), without writes | 99.82; 99.58 | 663; 733 | 91.2; 90.3 |
| The same with the standard writes | 95.7; 93.9 | Not measured | 92.0; 90.9 |

### A node with 62 million items

One run of `feeddb bench --dense --viewers 10000 --sweep --scenario NAMES --rate 1500 --warmup 12s --duration 10s` at `9abd6416`, soon after the load.
Each node has 3 cores and gets 500 queries/s and, except in the first row, 9,375 ops/s. An item takes 263 bytes of memory with one rank profile, and 344 with two.

| Scenario | Good % | p99 ms | Time on the node, ms: median; p99 | Its CPU, with wakeups, writes and background work |
|---|---|---|---|---|
| `unproven-search:no_top_tier` | 100 | 2.5 | 0.05; 0.17 | 0.34 ms |
| `for-you` | 100 | 4.2 | 0.23; 1.9 | 0.57 ms |
| `for-you-topics`, with ten summed boosts | 100 | 11 | 1.9; **8.5** | 2.3 ms |
| `hidden-gems`, with two counter filters | 100 | 9.7 | 2.3; **8.1** | 2.6 ms |
| `few-views` | **98.3** | 48 | 2.4; **25** | 2.5 ms |

[Sizing](../docs/sizing.md) has the times of a restart and a rebuild. [The index](../docs/internals/index.md#performance) has the cost of other queries in the index alone.

### Faults

`--scenario slow-machines` at 12,000 queries/s, with 32 nodes a region. Every node loses 5 to 40% of its time in short pauses.
Only this version also gets the scenario's jitter on its links. Its first run missed the gates on good answers and refusals, as every run of 0.3.0 did.

| Version | Good % | Refused, of about 144,000 | Late | `immediate` write | Batch |
|---|---|---|---|---|---|
| This one | 99.92; 99.74 | 0; 75 | 1; 15 | 61; 63 | 156; 157 |
| 0.3.0 | 95.5; 93.1 | 4,795; 6,483 | 277; 1,095 | 94; 117 | 118; 120 |

These are **single short runs** of earlier commits of this version unless stated, some on disturbed hosts. The killed router and the last overload preceded [their fixes](overload-collapse.md), and were not repeated at that size.

| Case | Result |
|---|---|
| [One fault](slow-machines.md#result) at 28,000 queries/s, with 32 nodes a region | Good during it and at the return: a killed node 99.2 and 99.1%, a paused node 99.5 and 96.8%, a slow disk 99.94 and 99.75%, a killed router 95.5 and 90.4%. None blank |
| [Overload](overload-collapse.md): 8,000 queries/s on three routers that share a core, as the median of three runs | 5,350 good a second, and 630 late of 48,000 |
| Overload: 80,000 queries/s on 32 nodes, or 120,000 on 3 | **At most 2% good.** The load generator lacks cores at those rates, and the routers had a bug |
| [Growth](node-write-path.md#where-the-targets-stand) on one machine, at 12,000 queries/s | **1.5% good** with 128 nodes a region, whose cores are full. **28.6%** with 8 routers a region, probably still loading their top tiers |

## Figures of `b5c2ce10` and `35aa0dd3`

These preceded [the pacing of background work](background-work.md), and the benchmark did not yet wait for the disks after its load.

### Standard workload

Commit `b5c2ce10`, with 32 storage nodes a region: `RATE=30000,60000 scripts/measure-peak.sh ./feeddb --items 10000000 --warmup 8s --duration 60s`

Three runs alternated with 0.3.0, under one load generator that chose routers and hedged as the clients do. The host disturbed the first two pairs, so every run is shown, and the third is the one to compare.
The workload sends its batches as `eventual`, which takes about 80 ms longer with 32 nodes. Version 0.3.0 has no such class, and treats them as `immediate`.

| Queries/s | Version | Run | Stolen cores | Good % | Good/s per core | Late | Query | `immediate` write | Batch | Router + storage cores |
|---|---|---|---|---|---|---|---|---|---|---|
| 30,000 | This one | 1 | 2.7 | 86.9 | 1,452 | 20,506 | 63 | 1,170 | 1,506 | 6.6 + 11.4 |
| | | 2 | 1.8 | 79.9 | 1,250 | 6,241 | 55 | 1,343 | 5,665 | 7.1 + 12.1 |
| | | 3 | 0 | **99.76** | **1,971** | 257 | 30 | 149 | 308 | 5.4 + 9.8 |
| | 0.3.0 | 1 | 1.8 | 57.6 | 843 | 221,601 | 1,346 | 119,931 | 120,127 | 7.4 + 13.1 |
| | | 2 | 1.8 | 45.4 | 641 | 346,053 | 1,379 | 120,521 | 120,717 | 7.7 + 13.5 |
| | | 3 | 0 | 92.6 | 1,331 | 87 | 44 | 80 | 133 | 7.5 + 13.3 |
| 60,000 | This one | 1 | 1.2 | 17.0 | 473 | 1,641,426 | 1,024 | 3,224 | 6,386 | 8.7 + 12.9 |
| | | 2 | 1.1 | 45.8 | 1,263 | 540,904 | 195 | 3,561 | 4,776 | 9.0 + 12.7 |
| | | 3 | 0 | **50.5** | 1,318 | 12,526 | 56 | 3,807 | 3,531 | 9.7 + 13.3 |
| | 0.3.0 | 1 only | 10.1 | 4.9 | 215 | 2,697,849 | 1,357 | 62,194 | 63,439 | 6.3 + 7.5 |

At 30,000 queries/s, the three pairs give 1.7, 2.0 and 1.5 times the good answers per core of 0.3.0. In its two disturbed runs, 0.3.0 left ops unacknowledged.

Every run of this version missed the gates on good answers, late answers and both classes of write. At 60,000 each also missed `visibility`, with delays of up to 6.6 s, and in one run a feed lacked its viewer's acknowledged write (`own_writes`, 1 of 54,578).
**Results at the peak vary widely between hosts.** On another quiet machine, [one run](viewer-copy.md#its-cost-at-the-peak) of `35aa0dd3` was 82% good, at 2,237 good answers/s per core.
[Where the time goes](time-table.md) has the steps of a query.

### Latency against load

This section and the next three are from commit `35aa0dd3`, with `feeddb bench --items 1000000 --warmup 7s --duration 10s` unless stated. The benchmark asks for 60 s, and short runs on little data flatter the result.
Cells with two figures have the median and the worst of three runs, which alternated with the other version of their table.

This is one run with 32 nodes a region, and 6 s at each rate after a warm-up of 6. Refused queries count against the good share.

| Queries/s | Stolen cores | Good % | Good/s per core | Late | Query | `immediate` write | Batch | Every gate |
|---|---|---|---|---|---|---|---|---|
| 12,000 | 0 | 100 | 1,434 | 0 | 15 | 35 | 132 | Yes |
| 20,000 | 0 | 100 | 1,805 | 0 | 14 | 31 | 111 | Yes |
| 30,000 | 0.2 | 99.998 | 2,232 | 0 | 24 | 41 | 126 | Yes |
| 40,000 | 1.3 | 98.1 | 2,155 | 47 | 41 | 105 | 230 | No |
| 50,000 | 0.2 | 95.3 | 2,326 | 122 | 46 | 207 | 294 | No |
| 60,000 | 0.4 | 70.6 | 1,909 | 2,303 | 58 | 600 | 582 | No |

With 128 nodes a region on this machine, **no answer was good** at 12,000 queries/s, in one run of 8 s. The storage nodes' cores were full.
With 8 routers a region instead of 2, that rate [cost 1.96 times as much](router-cost.md), in one run of an earlier commit.

### Three nodes a region

`--nodes-per-region 3 --rate 60000`. Every run of both commits missed the gate on `immediate` writes, and two of each that on late answers.
The host disturbed all six runs, so they do not show whether the tails differ. `7d378a79` is this version before viewer copies, similarity and text matching.

| Version | Stolen cores | Good % | Good/s per core | Late | Query | `immediate` write | Batch | Router + storage cores |
|---|---|---|---|---|---|---|---|---|
| This one | 0.9; 1.1 | 99.85; 99.04 | **3,202**; 3,150 | 2; 44 | 28; 34 | 76; 130 | 96; 147 | 10.4 + 8.3 |
| `7d378a79` | 0.3; 1.7 | 99.95; 98.5 | 3,158; 3,063 | 5; 7 | 22; 35 | 56; 79 | 77; 101 | 11.4 + 7.9 |

### If every write is immediate

`--scenario immediate-writes` at 12,000 queries/s, with 32 nodes a region. It costs a little more than in 0.3.0, **its writes take three times as long at p99**, and no run met the gate on writes.
This version's runs followed `slow-machines` on the same cluster, and those of 0.3.0 had a new cluster.

| Version | Stolen cores | Good % | Good/s per core | Write |
|---|---|---|---|---|
| This one | 0.1; 4.2 | 99.999; 99.95 | 725; 683 | 193; 198 |
| 0.3.0 | 0; 1.3 | 99.996; 99.93 | 778; 744 | 56; 69 |

A repeat gave every run a new cluster, but its host took 1.5 to 5 cores. The median write in region a then took 51 to 63 ms, against 27 to 39 in 0.3.0.

| Version | Stolen cores | Good % | Good/s per core | Write |
|---|---|---|---|---|
| This one | 2.5; 4.4 | 99.69; 99.36 | 633; 625 | 225; 271 |
| 0.3.0 | 1.9; 5.0 | 94.8; 90.8 | 709; 651 | 164; 249 |

### Faults

`--scenario slow-machines` at 12,000 queries/s, with 32 nodes a region. Every node loses 5 to 40% of its time in short pauses, and every link has jitter.
One run of this version passed every gate. Its other two, and all of `7d378a79`, missed those on good answers and refusals.

| Version | Stolen cores | Good % | Refused, of about 120,000 | Late | `immediate` write | Batch |
|---|---|---|---|---|---|---|
| This one | 0; 4.8 | 99.71; 97.4 | 170; 1,589 | 3; 111 | 68; 86 | 157; 187 |
| `7d378a79` | 0; 0.7 | 99.10; 98.6 | 692; 1,141 | 54; 157 | 74; 75 | 155; 160 |

These are **single runs** with 32 nodes a region, at 28,000 queries/s with faults of 8 s. No feed was blank, and none of these phases reached the target of 99.9% good.

| Scenario | Phase | Stolen cores | Good % | Late | `immediate` write | Batch |
|---|---|---|---|---|---|---|
| `kill-node` | Outage | 0.9 | 98.99 | 12 | 98 | 197 |
| | Return | 0.8 | 99.72 | 0 | 64 | 141 |
| `pause-node` | Outage | 0.1 | 99.83 | 4 | 119 | 165 |
| | Return | 0 | **95.5** | 4 | 309 | 453 |
| `kill-router` | Outage | 3.6 | 96.0 | 180 | 78 | 166 |
| | Return | 2.6 | 97.1 | 92 | 79 | 162 |

In one run, `query-overload` doubled 30,000 queries/s for 8 s, with the writes unchanged and 1.5 cores stolen. It gave 53,800 good answers a second, 9.9% of the queries failed, and 723 answers were late.
Writes took 81 ms if `immediate` and 181 ms in batches, and 99.88% of the next 4 s were good. That is only just beyond the capacity for queries, not twice it.

## Every short run of `54d38d2a`

The manual has the medians. Only `immediate-writes` alternated with 0.3.0.

| Scenario | Figure | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| `immediate-writes` | Good/s per core; write p99 ms | 769; 71 | 839; 65 | 790; 61 |
| The same with 0.3.0 | The same | 733; 53 | 827; 42 | 852; 52 |
| Three nodes | Good %; per core; query p99; `immediate` p99 | 100; 3,112; 14.8; 44 | 99.66; 3,433; 24.1; 58 | 100; 3,202; 9.7; 40 |
| `slow-machines` | Good %; refused; late | 99.87; 17; 2 | 99.93; 49; 0 | 99.70; 189; 96 |
| The first search; the second | µs above idle | 962; 657 | 998; 685 | 847; 601 |
| Autocomplete | The same | 1,074 | 1,110 | 933 |
| Typos | The same; good % | 3,212; 34.7 | 3,210; 27.4 | 2,713; 62.0 |

Of the single fault runs, the outages of `pause-node` and `kill-router` failed the gate on late answers, and the latter also that on recovery. Both returns failed that on good answers, and the router's also that on late ones.

One run of `--scenario personalised --rate 12000 --warmup 6s --duration 8s`, on another machine, failed the gates on one call, CPU ratio, good answers and late answers.
Without writes, 29.0% of the pages were good and 61,644 late, on 9.6 router and 5.8 storage cores, with 0.2 stolen. With writes, 30.8% were good, on 11.3 and 7.6 cores, with 1.5 stolen. No lower rate was tried.
