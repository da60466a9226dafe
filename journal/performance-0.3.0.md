# Performance of 0.2.0 and 0.3.0

This was the manual's page at 0.3.0. Its workload is now the scenario `immediate-writes`. [docs/performance.md](../docs/performance.md) has the current figures.

All figures are from virtual machines with 32 cores (AMD EPYC), which also run the load generator. Unless stated, the cluster has TLS and three `near` regions,
each with 32 storage nodes and 2 routers. Hosts are shared and differ by up to two times, so compare only within a table.
[The benchmark](../docs/benchmark.md) defines the workload and the gates.

Redis, the capacity of two cores and a full node were [last measured on 0.1.0](performance-0.1.0.md).
On [108 separate machines](multi-machine.md#the-full-shape) with 200 million items, the whole peak took 67 cores, and 79% of the answers were good.

## Targets

| Target | Measured | Met |
|---|---|---|
| 60,000 queries/s and 300,000 ops/s with every gate; 2,500 good answers/s per core; 12 times 0.1.0 | **No rate passed every gate for 60 s.** 12,000 queries/s pass all but write latency, at 1,038 per core. Saturated, it is 1,822 per core, 3.9 times 0.1.0 | No |
| 1.5 calls for a feed, with 32 or 64 nodes | 1.00 | Yes |
| 4 calls for the standard mix | **5.2**, because a search takes 22 | No |
| 250 us a query without writes | 248 us, in one run with a tenth of the items | Not shown |
| A feed at 64 nodes costs at most 1.5 feeds at 3 | 1.29, in one run of each | Yes |
| The top tier takes 5% of a region's index memory, and 5 us an op | 2.7% by its own count; **7 us**, and about as much again in socket calls ([method](top-tier.md#cost-of-the-updates)) | Memory only |
| Writes alone: 25 us an op at 300,000 ops/s | **54 us** at 200,000 | No |
| A For You page costs at most 2 feeds | **2.1**. With ten summed topic boosts it [calls every node](page-composition.md) | No |
| Import of 50,000 items/s per core | **30,600** | No |
| A node killed or paused: none late, blank or refused | None blank, but **some late and refused** at 17,000 queries/s ([faults](#faults)) | No |

## Standard workload

Three runs of each version on one machine, with 10 million items: `feeddb bench --rate 40000,12000` at `9c6c13a`, and the same load generator with
`--server-binary` of 0.1.0, `--rate 4000,7000` and `--duration 15s`. The order was new, new, old, new, old, old. Each cell has the median and then the worst run.

| Version | Queries/s | Good % | Good/s per core | Late | p99 ms | Write p99 ms in region a (limit 32) |
|---|---|---|---|---|---|---|
| This one | 12,000 | 100; 99.998 | **1,038**; 1,028 | 0; 0 | 15; 15 | 37; 38 |
| This one | 40,000 | 94.1; 92.1 | **1,822**; 1,744 | 42; 425 | 42; 43 | 114; 128 |
| 0.1.0 | 4,000 | 100; 100 | 360; 357 | 0; 0 | 13; 14 | 28; 46 |
| 0.1.0 | 7,000 | 99.98; 95.5 | 469; 429 | 0; 2 | 34; 49 | 61; 202 |

No answer was wrong or blank. The servers took 26 to 27 GiB, against 31 to 34 for 0.1.0.
The storage nodes use 8 of their 15 cores at 12,000 queries/s and 12 at 40,000, because most of their CPU follows
[rounds of messages and commits](write-rounds.md#roofline), not requests.

| Single runs of 4 to 17 s at `f0ea322` | Flags of `feeddb bench` | Result |
|---|---|---|
| Queries alone, and writes alone | `--items 1000000 --rate 40000 --scenario parts` | 248 us a query, 99.98% good; 54 us an op. The idle cluster took 0.9 cores |
| Feeds at 3 and 64 nodes | `--items 500000 --rate 30000 --sweep --scenario feed` | 189 and 243 us; p99 3 and 16 ms |
| For You pages | `--items 3000000 --rate 6000 --sweep --warmup 16s --scenario feed,for-you` | 1,005 us and 3.3 calls, against a feed's 480 us. Above the idle CPU, 2.7 times |
| An export under load | `--items 1000000 --rate 8000 --scenario export` | 100% good, slowest 22 ms |

The tables above predate the fixes of 0.3.0, whose total cost is within the noise. Three alternating runs of
`--items 1000000 --nodes-per-region 3 --rate 10000 --duration 10s` took 590 to 624 us a query at `5f271f1`, and 570 to 606 with 0.2.0. Write p99 in region a was 18 to 20 ms for both.

## Other queries

`feeddb bench --items 3000000 --rate 2000 --sweep --duration 3s` at `f0ea322`, and once with 0.1.0 (`--warmup 1s`) on the same machine.
At so low a rate, wakeups and idle CPU are much of each figure. The phases without load took **1.8 cores, against 0.6** for 0.1.0.
Ratios are 0.1.0's cost over this version's, and differences below 30% are noise. The aim of 5 times is not met.
The warm-up of `eight-profiles` had wrong answers, whose [cause is removed](added-profiles.md).

| Scenario | Calls | us a query | 0.1.0 | Ratio |
|---|---|---|---|---|
| `standard` | 5.4 | 2,474 | 3,461 | 1.4 |
| `feed` | 1.0 | 1,061 | 2,382 | 2.2 |
| `search` | 22.0 | 1,762 | 1,889 | 1.1 |
| `heavy-viewer` | 31.7 | 9,227 (73% good) | 8,241 (95% good) | **0.89** |
| `new-viewer` | 1.0 | 948 | 2,038 | 2.1 |
| `limit-500` | 1.0 | 1,082 | 2,993 | 2.8 |
| `candidates` | 1.0 | 1,384 | 3,898 | 2.8 |
| `page-after` | 1.0 | 872 | 2,250 | 2.6 |
| `page-exclude` | 1.0 | 901 | 2,241 | 2.5 |
| `rare-language` | 1.0 | 925 | 1,687 | 1.8 |
| `time-window` | 32.1 | 3,340 | 2,214 | **0.66** |
| `no-match` | 32.2 | 3,920 | 2,749 | **0.70** |
| `rare-topics` | 20.5 | 4,054 | 2,775 | **0.68** |
| `many-filters` | 11.8 | 3,170 | 3,044 | **0.96** |
| `hashtag-page` | 10.8 | 1,524 | 1,592 | 1.0 |
| `disjoint-words` | 32.0 | 1,908 | 1,735 | **0.91** |
| `chinese` | 24.8 | 1,859 | 1,792 | **0.96** |
| `japanese` | 24.8 | 1,961 | 1,886 | **0.96** |
| `thai` | 25.0 | 2,109 | 2,447 | 1.2 |
| `entity-reads` | 1.0 | 636 | 598 | **0.94** |
| `viral-upload` | 5.1 | 2,433 | 3,800 | 1.6 |
| `trends` | 5.2 | 2,646 | 3,383 | 1.3 |
| `following` | 1.0 | 1,241 | 1,839 | 1.5 |
| `creator-page` | 16.6 | 2,179 | 1,741 | **0.80** |
| `ties` | 1.1 | 1,442 | 2,389 | 1.7 |
| `eight-profiles` | 1.3 | 1,587 | 4,880 (46% good) | 3.1 |

## Faults

The target is 99.9% good answers, none late or blank, at 70% of the capacity. **No scenario with 32 or 64 nodes met it in all three runs.**

Three consecutive runs of `feeddb bench --items 1000000 --rate 17000 --duration 4s --scenario NAME` at `6db4bdf`, about 68,000 queries for each 4 s.
Rows marked * have 300,000 items. Each cell has the median and then the worst run. Phases this short weigh the start of a fault heavily. The host withheld up to 4 cores.

| Scenario | Good % | Late | Of those, in a router | Blank | Refused or failed | Write p99 ms |
|---|---|---|---|---|---|---|
| No fault | 99.87; 99.85 | 0; 0 | 0; 0 | 0; 0 | 45; 94 | 76; 88 |
| `kill-node` | 98.3; 51.7 | 153; 567 | 70; 238 | 0; 0 | 325; 10,893 | 284; 3,279 |
| Its return | 98.6; 93.3 | 26; 157 | 12; 91 | 0; 0 | 274; 4,059 | 140; 595 |
| `pause-node` | 98.7; 97.5 | 25; 123 | 13; 76 | 0; 0 | 351; 956 | 588; 599 |
| Its return | 97.8; 89.0 | 20; 43 | 13; 26 | 0; 0 | 477; 1,510 | 117; 858 |
| `slow-disk` | 99.82; 99.63 | 0; 0 | 0; 0 | 0; 0 | 103; 156 | 359; 411 |
| Its return | 99.92; 99.77 | 0; 0 | 0; 0 | 0; 0 | 23; 59 | 74; 89 |
| `lose-region`, 11,000 queries/s | 97.2; 96.7 | 712; 1,286 | 3; 24 | 0; 0 | 145; 385 | 179; 277 |
| Its return: complete answers | 95.4; 91.7 | 154; 155 | 62; 82 | 0; 1 | 1,082; 2,847 | 505; 729 |
| `packet-loss` | 79.9; 78.4 | 298; 362 | 157; 249 | 0; 0 | 3,590; 4,164 | 1,400; 1,912 |
| `flapping-link` | 99.78; 99.56 | 0; 1 | 0; 0 | 0; 0 | 133; 240 | 93; 103 |
| `stalls`*, 64 nodes, 9,000 queries/s | 99.54; 99.20 | 4; 6 | 3; 5 | 0; 0 | 0; 0 | 116; 146 |
| `cpu-bursts` | 97.2; 85.8 | 544; 1,696 | 115; 582 | 0; 0 | 1,571; 8,394 | 125; 171 |
| `backup`* | 99.82; 99.81 | 1; 3 | 0; 1 | 0; 0 | 352; 385 | 78; 88 |
| `export`* | 99.95; 99.85 | 0; 1 | 0; 1 | 0; 0 | 85; 388 | 71; 76 |
| `digests` | 95.7; 94.1 | 2; 4 | 1; 3 | 0; 0 | 1,448; 2,447 | 212; 249 |
| `add-drain`, 11,000 queries/s | 96.9; 92.3 | 113; 178 | 33; 87 | 0; 0 | 609; 1,493 | 349; 416 |
| `new-profile`*: it is indexed | 94.5; 92.1 | 16; 79 | 7; 72 | 0; 0 | 1,249; 1,763 | 357; 461 |
| All queries move to it | 92.0; 91.1 | 65; 120 | 49; 78 | 6; 7 | 3,334; 3,938 | 364; 387 |
| `kill-router` | 98.2; 92.7 | 346; 459 | 0; 0 | 0; 0 | 753; 4,561 | 491; 506 |
| Its return | 96.8; 95.8 | 17; 28 | 0; 1 | 0; 0 | 1,606; 1,916 | 156; 263 |
| `restart-routers` | 53.0; 0.01 | 20,139; 56,771 | 55; 181 | 8; 8 | 18,506; 23,055 | 2,839; 5,194 |
| The same with 3 nodes, 25,000 queries/s | 79.8; 61.0 | 14,373; 24,471 | 25; 32 | 0; 0 | 7,531; 16,301 | 1,137; 4,469 |
| `tier-burst`, 1 s | 35.6; 28.3 | 9,873; 10,921 | 17; 56 | 0; 0 | 927; 1,536 | 6,074; 7,004 |
| The next 4 s | 30.9; 22.3 | 15,679; 21,486 | 49; 129 | 0; 0 | 35,717; 39,271 | |
| `tier-merge`, the split: complete answers | 95.5; 95.3 | 90; 309 | 41; 85 | 0; 0 | 1,795; 2,111 | 300; 316 |
| The merge: complete answers | 90.4; 88.0 | 3; 14 | 2; 8 | 0; 0 | 1,286; 1,840 | 255; 446 |
| `unprovable-flood`: the feeds | 83.4; 79.2 | 24; 75 | 9; 11 | 0; 0 | 9,048; 11,244 | 89; 98 |
| `query-overload`, 48,000 queries/s offered | 52.0; 33.2 | 1,460; 6,342 | 101; 439 | 0; 0 | 91,269; 125,404 | 106; 195 |

- The other late answers waited in a socket, for a TLS handshake, or in the load generator. In `restart-routers` and `tier-burst` the generator saturated on handshakes. These runs predate the routers' [flow control](../docs/internals/routing.md#overload) for them.
- With that flow control, at `--nodes-per-region 3 --rate 5000 --duration 8s`, five runs each of `restart-routers` and `lose-region` all recovered within 0.4 s.
- The overload leaves 25,000 good answers/s, and 16,000 in the worst run, of a capacity of 24,000. Its writes meet their limit of 1 s.
- On a host that withheld 4 to 5 cores, `unprovable-flood` left 2 to 15% of the feeds good, with a write p99 of up to 3.8 s.
- A refusal was not shown to cost a twentieth of an answer. The one measurement gives an upper bound of two thirds.
- On two cores at 100 queries/s, with 3 nodes and 20,000 items, every answer of `kill-node`, `kill-router` and their returns was good. `tier-merge` had no blank answer, and one late one in three runs, which the generator sent late.

The [journal](simpler-control.md) has the causes that are known.

## A 10-minute split

Two runs of `feeddb bench --items 10000000 --nodes-per-region 3 --rate 30000 --duration 600s --scenario split --tls=false --seed 1`.
Each acknowledged all 180 million ops, had no blank answer, and ended with exact counters in 32.8 million reads of items.

| Figure | At `43af8da` | At `5f271f1` |
|---|---|---|
| Time from the heal until no shard was stale, of the promised 30 s | 24.6 s | **19.5 s** |
| Until the first comparison of digests, which started then, returned them equal | 31.8 s | 24.2 s |
| Answers without a missing shard, during the split | 99.96% | 99.98% |
| Late answers during the split, of 18 million | 0 | 57 |

Both failed the gates `merge_time` (15 s until the digests return) and `good_answers`. In the second, 0.24% of the queries failed before the split.
