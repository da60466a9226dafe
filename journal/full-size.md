# Where the time goes at full size

The first run with 2 billion items and 40 million viewers, on version 0.3.0 (88cf0e3). It is the table that the work on 0.4.0 started from.
[time-table.md](time-table.md) has later tables, which are from one machine.

**Result.** Storing the data and answering correctly were no problem. Waiting was: 8 to 39% of the queries got no good answer, although two thirds of the storage
machines' cores and 38 to 57% of the routers' were idle. A request ends with its slowest machine, and the routers mistook that wait for overload.

## Setup

One run, from `feeddb init`, with TLS and the `near` round trips. The workload was that of 0.3.0, in which every batch is `immediate`.

| Role | Machines | Cores each |
|---|---|---|
| Storage | 3 x 64 | 4 |
| Router | 3 x 4 | 6 |
| Load generator | 12 | 7 |

Fewer or smaller storage machines could not have held the data. All were shared virtual machines, connected by tunnels that take CPU and add at least 3 ms to a round trip.
A packet therefore costs much more here than on a physical network.

Loading took 516 s for the items and 357 s for the viewers. A node held 31 million items in 7.7 GB (8.3 GB with viewers), and needed 38 s to serve after `kill -9`.

## Trials of 50 s

| Queries/s | Good | Refused or no answer | Incomplete | Later than 60 ms | Query p50 / p99, ms | Write p50 in a | Write p99, worst region | feeddb's cores, of 840 |
|---|---|---|---|---|---|---|---|---|
| 15,000 (first trial) | 91.8% | 3.2% | 1.3% | 2.6% | 19 / 329 | 62 ms | 5 s | 99 |
| 15,000 (last trial) | 78.9% | 14.1% | 2.8% | 4.7% | 23 / 108 | 75 ms | 32 s | 83 |
| 30,000 | 81.6% | 13.1% | 2.4% | 6.4% | 26 / 237 | 92 ms | 54 s | 104 |
| 60,000 | 60.7% | 25.8% | 3.9% | 8.2% | 34 / 300 | 190 ms | 51 s | 117 |
| 15,000, one node killed and restarted | 86.9% | 6.8% | 2.9% | 2.4% | 22 / 72 | 72 ms | 10 s | 87 |
| 15,000, region c cut off for 20 s | 58.8% | 2.4% | 2.3% | 1.6% | 20 / 66 | 69 ms | 1.4 s | 87 |

What a row does not list arrived between 50 and 60 ms or, in the last row, was marked stale as promised. Compactions from the load, and one generator's stall of 1.5 s, fall into the first trial.
All trials failed the gates on late answers and write latency. The peak also failed on visibility, with a p99 of 1.0 s and a maximum of 6.2 s.

No answer that was checked was wrong or blank, and all ops were acknowledged. The digests agreed afterwards, the counters of 15.8 million sampled reads were exact, and so were 240 queries against brute force.
The check for omissions under load was too slow to finish even once.

The top tier proved 96 to 98% of the answered feeds, but at 15,000 queries/s only a third of the searches, which made 44 calls on average. 84% of the viewer lookups missed the list cache.

## Time against the limit

At 15,000 queries/s, from about 320 feeds and 320 searches with `explain` through one router. 217 of the searches called every node. Cells are the median and, in brackets, the slowest 1%, in ms.

| Step | Feed | Search | Batch of 100 ops |
|---|---|---|---|
| **Limit** | **6**: two round trips and 0.1 ms of work | **6**: the same, as its 64 calls run in parallel | **19**: two round trips, one to region b, and an fsync |
| Client to router and back | 4.5 (33) | 4.8 (32) | |
| Waiting for the router's next batch | 5.1 (12) | 5.1 (12) | |
| Call in transit | 3.9 (9) | | |
| On the node | 1.0 (7) | | 21 on average before the wait for top tiers, 0.7 of it the commit |
| Half of the replies | | 5.6 | |
| 90% of the replies | | 7.9 | |
| The last reply | | 20.9, and never in 30 searches | |
| In the router | 11.7 (26) | 22.3 (47) | |
| At the client | | | 62, the slowest of about 50 nodes |

So the tail from 90% to the last reply is 13 ms of a search's 22. At the peak, routers refused over half of the traced searches, and for the 40 that scattered the three times were 12, 15 and 40 ms.

In CPU, the limit is 0.2 ms for a query with its five ops, or 12 cores at the peak. Half is the count in [roofline.md](roofline.md). The other half is for the 13% of queries that search every node, with the best index prototype.
The run took 117 cores in feeddb and 91 in tunnels and kernels, while refusing four in five of those searches.

## What one machine did

Mean cores.

| | Storage, 15,000/s | Storage, 60,000/s | Router, 15,000/s | Router, 60,000/s |
|---|---|---|---|---|
| Computing | 0.29 | 0.33 | 0.55 | 1.18 |
| System calls | 0.18 | 0.18 | 0.20 | 0.41 |
| Tunnel and kernel | 0.33 | 0.39 | 1.33 | 1.38 |
| Waiting for the disk | 0.03 | 0.04 | 0 | 0 |
| Stolen by the hypervisor | 0.36 | 0.52 | 0.43 | 0.64 |
| Idle | 2.8 | 2.5 | 3.4 | 2.3 |
| Threads in the run queue | | | 0.2 | 1.1 |
| Packets sent a second | 1,450 | 1,820 | 16,500 | 26,000 |

A storage node's CPU hardly depends on the rate: four times the writes added little, and refusals held its reads constant. At 15,000 queries/s a router sent 13 packets a query.
At 30,000, a storage node's profile had 41% in the index's search and 9% in reading viewers' lists.

## Why the last were last

| Cause | Evidence |
|---|---|
| Slower machines | Steal was 5% on the median storage machine, 24% at p90 and 50% at p99. The worst 6 of 64 nodes gave the last reply in 50 to 80% of the searches. Routers still called them first, and up to 30,000 queries/s spent nearly all of their 4% of hedges |
| Admission control | A router's queue delay counts the network and the hypervisor too. It read 6 to 16 ms in the first trial, so idle routers refused queries and paced writes |
| One slow router | At 30,000 queries/s a router in c lost 3.6 of 6 cores and saw a delay of 48 ms, but stayed ready and kept its share. More than a tenth of c's writes took over 30 s, probably in its pacer. Each write also waits for the top tier of every router in its region |
| Unknown | By the router's clock only 1 to 4% of the late answers were late. 61 to 93% lost their time between the generator and the router, where pauses, tunnels and new connections could not be told apart |

The scenario `slow-machines` imitates the first and third cause on one machine. `feeddb bench` now separates the suspects of the fourth, and [load-generator.md](load-generator.md) shows that new connections alone can ruin a run.
