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
