# Twice the capacity, and a killed router

## Problem

On a 32-core machine, `query-overload` gave at most 2% good answers and did not recover, and `kill-router` at 28,000 queries/s gave 95.5%, and 90.4% at the return. [slow-machines.md](slow-machines.md) has those runs.
Both were examined on seven cores of a busy machine, with 100,000 items and 3 nodes a region. **Neither was repeated at its original size.**

## Overload

Three routers shared one core, the storage nodes had three, and the load generator had three of its own, of which it used under one.
The collapse recurred, so it was [a bug of the routers](bugs/saturated-router-serves-overdue-reads.md). The routers' capacity was about 4,000 queries/s, and varied with the machine's other load.

| In the overload; the median and range of three alternating runs of 6 s | Before | After |
|---|---|---|
| `query-overload` from 4,000 to 8,000 queries/s: good answers a second | 2,690 (1,540 to 5,740) | 5,350 (3,910 to 6,310) |
| Late answers, of 48,000 | 13,313 (2,197 to 32,072) | 630 (46 to 771) |
| Write p99 | 234 ms (220 to 680) | 107 ms (84 to 118) |
| `overload`, which also doubles the writes: good answers a second | 1,910 (1,160 to 3,390) | 4,280 (3,800 to 4,310) |
| Late answers | 28,147 (5,734 to 28,798) | 679 (62 to 1,581) |
| `query-overload` from 5,000 to 10,000, one run each: good answers a second; write p99 | 38; 7,197 ms | 3,330; 124 ms |

One further pair, which ran both scenarios on one cluster, favoured the old version: 5,240 and 6,940 good answers a second against 4,560 and 5,140. It had 7,247 and 1,748 late ones against 1,054 and 1,562.
The machine's noise may explain that, but a loss where the old version does not collapse is not excluded.

## A killed router

The load generator tied each connection to one router, and kept choosing the dead one. So each of those connections was opened again to the other router, and once more at the return, while a request waited for its handshake.
A socket that the dying router accepted and reset failed its query. The clients have neither fault: they leave a failed router, and use their open connections to the others. The generator now does the same.

Clients did give a returned router its full share at once, though it has no connections, and loads its top tier only on demand. It now starts with the highest penalty, which ends in 6 s. The two changes were not measured apart.

| 6,000 queries/s, 14 s; three alternating runs | Before | After |
|---|---|---|
| Good in the outage | 99.90, 99.93, 99.93% | 99.98, 99.96, 99.62% |
| Failed queries | 19, 21, 28 | 0, 0, 265 |
| Slowest `eventual` write in the router's region | 249, 130, 152 ms | 64, 64, 117 ms |
| Good at the return | 99.86, 100, 99.95% | 100% in all three |

The last run's late answers mostly waited in routers' sockets, on a busier machine. With 10 nodes a region and 500,000 items on the same seven cores, one pair showed no gain: 98.4% in both outages, and 97.6 and 97.9% at the return.

## What stands in the way

- **Overload still has late answers**, 0.1 to 3% of the queries. After it, 99% were good again within 2 s in three runs of six, against one of six. The base rate was at the capacity, so that says little.
- **The load generator needs more cores than it has at the original rates.** It uses 4.5 at 60,000 queries/s, and has 5 of its own. Once it is behind, it sends its oldest request first, up to 1 s late, so no answer is good.
  A run on seven shared cores showed that state: 0% good, with a send delay of 986 ms at the median. Dropping those requests earlier would lower the offered load, so that is unchanged. Such rates need `--generators` on further machines.
- **With two routers a region, the survivor gets twice its load.** At 28,000 queries/s that is the load of a router at 56,000, where about a fifth of the answers are not good. That alone could explain the outage's 95.5%. Clients send no overflow to another region.
- **The return of a paused node** was not traced. In one run with 10 nodes a region, 97.4% were good in the outage and 99.1% at the return, with timeouts as the most frequent cause. The seven cores were too few for that cluster.
- The gradual return is tested in each language's balancer and in the load generator, but not through a client's probe.
- **`restart-routers` fails its gates on the seven cores, before and after.** In one run each at 4,000 queries/s, recovery took 3.4 and 3.2 s against a limit of 2 s, and 7 and 20 feeds were blank. That was not traced.

## Three nodes a region on two cores

A later version ran `query-overload` with the cluster on two cores, the load generator on three others, and one router a region. The machine was busy, and each row is one run of 6 s.

| Queries/s, before; in the overload | Good before | Good answers a second in the overload | Refused; late | Write p99 | 99% good again after |
|---|---|---|---|---|---|
| 6,000; 12,000 | 99.8% | 8,709 | 24; 2.4% | 140 ms | 1.1 s |
| 8,000; 16,000 | 100% | 10,749 | 30; 0.8% | 256 ms | 0.2 s |
| 9,000; 18,000, three runs | 4, 77, 94% | 767, 5,145, 7,732 | 53 to 90; 5 to 55% | 452 to 6,369 ms | Not within 3 s |
| 11,000; 22,000 | 25% | 2,298 | 87; 41% | 1,205 ms | Not within 3 s |

From 8,000, the highest rate that was all good, the good answers exceeded that rate, but some of the excess was late instead of refused. The last four runs came later, with the first runs' collections still in the cluster, and began above its capacity.
There the good answers fell far below it. Whether other load on those cores or the routers caused that was not separated. No such run has had 32 nodes a region.
