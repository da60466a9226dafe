# Baseline

Commit `2081bda`, tagged `baseline`, is the first on which `feeddb bench` ran from start to finish
on a quiet machine. Every correctness gate passed in every run below. Each row is one run on a
virtual machine (AMD EPYC), with 3 storage nodes and 2 routers a region.

## Two cores, 200,000 items

`feeddb bench --items 200000 --rate 700`, seed 610987794350, gave **456 good answers/s per server
core** in 1.63 GiB. No rate that was tried passed the latency gates.

| Queries/s | Seconds | Good | p50 ms | p99 ms | Max ms | Late | Blank | Write p99 ms, region a | Server cores |
|---|---|---|---|---|---|---|---|---|---|
| 250 | 8 | 99.21% | 4.2 | 46 | 76 | 6 | 0 | 69 | 1.23 |
| 500 | 8 | 98.38% | 3.3 | 55 | 76 | 22 | 3 | 58 | 1.35 |
| 700 | 60 | 99.14% | 6.1 | 48 | 126 | 118 | 10 | 87 | 1.52 |
| 1,000 | 8 | 73.83% | 32 | 119 | 193 | 1,352 | 42 | 131 | 1.68 |
| 2,000 | 8 | 46.10% | 40 | 99 | 141 | 2,087 | 83 | 152 | 1.71 |

## 32 cores, 10 million items

`feeddb bench --rate 10000,30000,60000 --duration 15s`, with CPU profiling on:

| Queries/s | Good | p99 ms | Late | Write p99 ms, region a | Server cores | Good answers/s per core | Gates |
|---|---|---|---|---|---|---|---|
| 10,000 | 100% | 2.5 | 0 | 24 | 17.3 | 576 | pass |
| 30,000 | 100% | 17 | 0 | 42 | 22.6 | 1,330 | write latency fails |
| 60,000 | 65.3% | 53 | 1,202 | 89 | 23.5 | 1,668 | four fail |

CPU use hardly depends on the rate. Most of it at a low rate is the cost of waking threads for
single messages, which the [roofline](roofline.md) leaves out. At half the peak,
the first gate to fail is the write latency, not a query gate.

## First comparison

Alternating runs of 00341b7 and the baseline at 40,000 queries/s showed no gain (a ratio of 0.96). The rate was a
poor choice, since it overloaded both on that machine; 20,000 to 30,000 would compare capacity. It did show two costs of later changes.
Memory is 1.6 times as high since viewers' lists are preloaded. Writes wait for seconds, most likely because routers pace them while reads
are congested, yet the share of good answers is no higher and the servers use fewer cores. The congestion signal, 60% of calls
waiting over 5 ms, probably fires well before the cores are busy.
At cc4751c the ratio is [2.0 to 2.2](performance-0.1.0.md#against-the-baseline).
