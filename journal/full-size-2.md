# The main job at full size on 0.4.0

**Question.** On one machine, storage nodes share cores and have a two-hundredth of their data. With 2 billion items on 204 separate machines,
what share of the peak's answers is good now, how many cores does it take, and where do the late answers of [the first run](full-size.md) lose their time?
Only that size shows the cost of a search on a full node together with the tail of 64 machines. A cluster of 11 machines first checks the scripts.

**Second question.** Does a choice of replicas by their tails help on those machines, and do the thresholds for hedges and refusals suit them? That needs the same width, but only a twentieth of the data and half of the cores.

[tail-aware-replicas.md](tail-aware-replicas.md) answers it. The rest of this entry is about the first question.

## Result

**The peak was not better than on 0.3.0: 56 to 65% good on 105 to 109 cores, against 61% on 117.** At a quarter of the peak, 96% were good instead of 79 to 92%, and writes waited 0.2 s instead of 5 to 32.
The hosts were busier than in the first run: at 15,000 queries/s they took 11% of the median storage machine and 35% at p90, against 5 and 24%.

One run of `7d378a79` with the setup of the first, TLS, and the standard workload with `eventual` batches. Each trial has 45 s after a warm-up of 12.

| Queries/s | Good | Refused | Incomplete | Over 60 ms | Query p50; p99 | Write p99 in the worst region: `immediate`; `eventual` | Cores: routers; storage |
|---|---|---|---|---|---|---|---|
| 15,000 | 96.0% | 0.2% | 1.8% | 1.2% | 16; 62 ms | 110; 242 ms | 9.7; 74.9 |
| 60,000 | 64.8% | 12.7% | 12.1% | 9.8% | 36; 108 ms | 184; 642 ms | 20.1; 85.9 |
| 30,000 | 78.8% | 3.5% | 10.1% | 7.6% | 28; 108 ms | 230; 490 ms | 15.6; 72.9 |
| 60,000 | 58.4% | 12.8% | 12.7% | 16.6% | 40; 474 ms | 247; 3,281 ms | 20.7; 88.8 |
| 60,000, a storage node killed | 55.6% | 18.6% | 11.9% | 17.1% | 40; 206 ms | 360; 498 ms | 19.9; 84.7 |

The columns overlap. The last two trials also carried about 300 traced searches a second, and the first at the peak had eight nodes profiled.

No answer was wrong or blank, every op was acknowledged, 71 million reads of items had exact counters, and 7,200 queries equalled brute force.
**The gate `digests` failed,** because [one slow node never caught up](bugs/slow-machine-never-catches-up.md). Its four shards were named stale. `own_writes` failed in two trials, and `visibility` in all but the first.
The probes of visibility use one router of each region and need a complete answer, so an overloaded router presumably explains that; they were not traced.

Loading took 828 s for the items and 514 s for the viewers, against 516 and 357 s. The nodes now save an image of their indexes about five times during it, and the hosts were slower; the two were not separated.
The killed node served again after 55 s. Its disk of 24 GB could not hold the image beside 12 GB of data, so it had deleted that, and rebuilt its indexes.

## Time against the limit

Medians and the slowest 1% in ms. The limit is the fastest round trips that were seen, and 0.1 ms of work.

| Step | Limit | 15,000 queries/s | 60,000 queries/s, first trial |
|---|---|---|---|
| Feed: in the generator | 0 | 0.8; 4.9 | 1.2; 17 |
| To the router and back | 1.1 | 2.8; 22 | 5.1; 34 |
| In the router's socket | 0 | 0.7; 5.4 | 4.4; 30 |
| Waiting for its batch | 0 | 3.0; 9.2 | 0.7; 13 |
| Its call in transit | 2.2 | 4.2; 19 | 8.3; 25 |
| The lookup on its node | 0 | 1.7; 15 | 4.0; 17 |
| After the reply | 0.1 | 0.4; 7.4 | 5.9; 32 |
| **In all** | 3.5 | 15.9; 56 | 35.4; 97 |
| Scattered search: until half of the replies | 2.2 | 7.8; 31 | 16; 64 |
| Until 90% | 2.2 | 13.4; 42 | 23; 64 |
| Until the last | 2.2 | **29.6**; 47 | **40**; 64 |
| Write: a node's part | about 14 | 26; 92 | 29; 108 |
| Its log commit | 0.3 | 0.6; 14 | 0.5; 14 |

| Mean cores of one machine, at 15,000; 60,000 | Computing | System calls | Tunnel and kernel | Disk wait | Taken by the host | Idle | Threads waiting for a core |
|---|---|---|---|---|---|---|---|
| Storage, 4 cores | 0.22; 0.30 | 0.17; 0.15 | 0.31; 0.32 | 0.03; 0.04 | 0.62; 0.60 | 2.65; 2.59 | 0.15; 0.19 |
| Router, 6 cores | 0.59; 1.28 | 0.21; 0.40 | 1.05; 1.29 | 0 | 0.70; 0.87 | 3.42; 2.12 | 0.21; 1.10 |

The limit in CPU is still about 12 cores. A storage node's cost hardly follows its load, because it is mostly wakeups: at the peak it wrote to a socket 1,000 times a second, and committed 122 times.
Searching was 30% of its profile, and reading lists 15%; 82% of them missed the cache. A router took 330 us for an offered query. A tenth of that was spent on choosing replicas for hedges that the budget then refused, and 3.5% on its clock.

**Why the last ones were last.** At 15,000 queries/s, the last reply was slow on its node in 272 of 587 searches, slow in transit in 130, and replaced or missing in 185. None had more work.
The five nodes that were last most often had each lost 2.1 to 2.4 of their 4 cores to the host.

## The late answers

Shares of the answers that took over 60 ms, by the first step that passed that limit:

| Where | 15,000 queries/s | 60,000, first trial |
|---|---|---|
| Between the generator's socket and the router's, on top of the router's time | 55% | 67% |
| The same for a hedge, which had started 20 ms or more after its query | 24% | 6% |
| In the generator, before sending or reading | 20% | 18% |
| Opening a connection | 0.3% | 0.1% |
| In the router or its socket | 1% | 9% |

So new connections were not the cause. A router answers an incomplete query at 48 ms, and the way there and back takes over 22 ms once in a hundred times at a quarter of the peak, and over 34 ms at the peak.
That way includes the tunnels of two shared machines. Idle processes on the twelve generators together saw 13 pauses of 5 ms or more a second in the first trial. Whether a tunnel or a pause delayed a particular answer was not recorded.

## The same width afterwards

The second cluster had storage machines of 2 cores and 10 to 100 million items, and ran the code of the following changes, with rotating variants of the routing.

| Queries/s | Good at the client | Incomplete or refused | Cores: routers; storage | The generators' machines lost |
|---|---|---|---|---|
| 30,000, for 200 s | 94.1% | 1.5% | 10.5; 39.4 | 0.2 of 7 cores (the one that reported) |
| 60,000, for 160 s | 67.7% | 16.0% | 17.5; 52.0 | 2.5 of 7 |

At the peak, the routers' machines decided. Those of region b lost 0.1 to 0.9 cores, and 2.6% of its answers were incomplete or refused with the routing that was kept. In regions a and c, two routers of four lost 1.8 to 3.6 of their 6 cores, and the figures were 25 and 17%.
A first attempt had generators of 4 cores, each with one thread that could not keep up. A remote generator now uses up to half of its cores. The digests agreed after all three runs, and no `own_writes` check of 677,000 failed.

## What stands in the way

- **99.9% is beyond these machines, even without load.** Between the trials, up to 3.5% of a router's traced scatters were incomplete, and typically 0.5%. The way from the client adds more.
- **Two starved routers of four leave too little.** Clients do move away, but the other two are then full. More routers were not tried.
- **40 cores need fewer wakeups.** The second cluster's storage took 39 cores at half of the peak with almost no data. Writes and their replication are about a third of a node's socket writes.
