# The top tier

## Problem

With 32 storage nodes a region and TLS, 0.1.0 spent 2.4 ms of CPU on a query, against 0.3 ms with 3 nodes, because every query called every node.
The targets were 1.5 calls for a feed, 4 for the standard mix, and 250 us a query without writes. The first is met. **The other two are missed:** 5.1 calls and about 490 us.
[The manual](../docs/internals/top-tier.md) describes what was built. Unless stated, figures are single runs of 5 to 10 s on 32-core virtual machines, whose hosts differ by up to two times.

## Designs, modelled first

`go run ./benchmarks/tiermodel` ranks 10 million standard items and runs 2,000 queries of each kind, with no writes or network.

| Items in the tier | Feeds proven | Searches proven | Calls of a search: one bound | A bound for each word, language and node | An oracle |
|---|---|---|---|---|---|
| 16,000 | 92.5% | 18.1% | 26.2 | 20.3 | 6.4 |
| 64,000 | 99.5% | 24.6% | 24.1 | 19.0 | 5.4 |
| 256,000 | 100.0% | 32.9% | 21.5 | 17.2 | 4.1 |
| 1,000,000 | 100.0% | 41.0% | 18.9 | 15.0 | 2.7 |

The mix needs at most 16 calls a search. The running system matches the third row: 1.00 calls a feed, 21.9 a search and 5.1 to 5.2 for the mix.

| Option | Verdict |
|---|---|
| One threshold for each profile | Built, as the general rule. It proves feeds, and a third of the searches |
| Thresholds for sets of terms, moved by demand | Built, as specific rules. They take a rare language from 32 calls to 1. A standard search repeats too rarely to earn one |
| A sketch of each term's best tail score on each node | Modelled only. Even without collisions, and knowing the last hit in advance, it gives the mix 4.2 calls. It needs 400,000 entries a node, and a second round of calls. Every node has each word; what is rare is the combination |
| A filter of word pairs | Not built. 28 pairs an item at 4 bits are 14 bytes, and 5% of the index is 12 |
| Signatures of blocks of items, or compressed postings of all items | Not built. Only these approach the oracle. By estimate they take 5 to 10 bytes an item in every router, which is 10 to 20 GB at 2 billion items, and the router would do the intersections that the nodes do now |
| A role of its own, shared by routers | Not built. Every query would pay one more call, about 75 us, to save one copy's updates |
| A size that is a share of the data | No. The model's columns follow the tier's size, so the default is a fixed 80 MiB |

The copy is an ordinary index, so filters, text, heads and rendering exist once. Readers remain, for the queries that still scatter.

### Read-your-writes

| Option | Verdict |
|---|---|
| A query first hears from every node | No. One slow node would delay every feed |
| Routers exchange their positions, and hold the client's response | Not built. It would save the confirmations, about a fifth of a node's wakeups |
| The node holds the reply until each copy confirms, under a lease | Built. The next poll is the confirmation, and it overlaps the wait for the second log |

### The viewer's shard

A lookup that returns only lists leaves the viewer's shard to the tier. If a later call to that node failed, the answer would name the shard missing and
still depend on its lists. So any page that needs a call repeats the lookup together with that node's hits. The first version then searched the tier three times.
It now stops after one search if over three quarters of the shards are unproven, and skips shapes of query whose searches cost more than they save.

## Roofline at 32 nodes

Counts times the constants of [the first roofline](roofline.md), beside the profile of 34,000 answers/s without writes. A round trip that wakes a node is taken as 75 us.
Batches 9 ms apart make 21,000 of them a second between 6 routers and 96 nodes, at any rate of queries.

| Part | Roofline, us a query | Measured |
|---|---|---|
| HTTP, TLS, parsing and the event loop | 35 | 95 |
| Searching the tier | 25 | 45 |
| 5.2 calls: encoding, scheduling and merging | 20 | 70 |
| Round trips | 46 | 130 |
| 4.3 searches on nodes, and the lookup | 35 | 65 |
| The nodes' idle and background work | 15 | 60 |
| Total | 176 | 465 |

The profile is flat. Every part runs 2 to 4 times slower than with warm caches, because a node is woken for a few calls and then loses its core.
The shares are rounded from the profile's percentages.

## Each change

| Change | Gain by itself |
|---|---|
| The tier | 32 calls to 1.00 for a feed, and to 5.2 for the mix |
| Lookups join the batches, which are 9 ms apart instead of 6 | Not timed alone. A third fewer round trips, for a median latency of 11 ms instead of 8 |
| Two cores for each router, instead of 9 shared ones | Feeds at 40,000/s: 10.5 to 8.1 cores, and 99.6 to 99.98% good became 100%. Twelve shared cores gave 10.1 |
| Storage nodes in groups of three cores | 8.1 to 7.9 cores |
| Each storage node on one core | Standard workload at 20,000/s: 13.2 to 10.8 storage cores, and write p99 66 to 49 ms |
| Proving ties at the lowest score | A feed whose scores are all equal: 32 calls to 1.1 |
| Small updates on the event loop; prefetching their rows; jittered reloads | Not timed alone. Before them, one reload on all nodes at once was 12% of their CPU for 5 s |
| Three shared cores for a region's two routers, and 18 for storage | Write p99 102 to 54 ms, but more refused queries. Not kept |
| Huge pages for the executable, and for all memory | None: 20.5 cores before, 21.0 and 21.4 after. Not kept |
| Sending confirmations and queries in the rounds of writes | Not built. About 5% of the nodes' CPU each by the profile, at the cost of write latency |

## Cost of the updates

At 10 million items a copy holds 214,000 to 240,000 entities, which it counts as 60 to 70 MiB, or 2.7% of a region's index. At 150,000 ops/s a router
received 2,900 updates and 0.72 MB a second. Applying them was 5% of the routers' CPU and building them 6% of the nodes', which is 7 us an op at 175,000 ops/s.
Their socket calls add about as much again by estimate. **The target of 5 us an op is missed**, and the cost follows rounds, not ops.

The copy's size is fixed, and its traffic follows the writes to the entities that it holds. So both are extrapolated to be the same at 2 billion items. More than 10 million were not run.

## What remains

- Queries that the tier cannot prove cost what they did, plus its search. [The sweep](performance-0.3.0.md#other-queries) has them up to a third slower in total.
- An idle cluster of 96 nodes took 1.6 cores instead of 0.9. The polls and the new checks of memory use are suspected; neither was isolated.
- A replaced definition of a profile keeps its share of the copy for two minutes.

## What the checks found

A simulation, a review and fuzzing that were written apart from the tier found nine faults in it. Two could prove a wrong page: a search during the removal
of a rule, and a shard that was replaced between two updates. `feeddb verify` later saw one query lack its region's write while 170 shards moved. The history fits a copy
that still followed the old replica, so a new shard map now changes the sources at once.

One of those fixes made the check of `keywords` values stricter for every caller. The store keeps a reference in place of a long value, took that for corruption,
and stopped on all three replicas. No test had a large `keywords` value that was written to again; a black-box run at the documented limits found it.

## Refusals after a router's pause

The simulation first accepted refusals for 250 ms after a pause, because with the right bound of 58 ms, seed 14 refused a query after 107 ms.
[Admission by queue delay](simpler-control.md) passes the default 40 seeds at 58 ms.

## A load and immediate writes

While a router loaded its copy, `immediate` writes took 100 to 600 ms at p99. Smaller steps had changed nothing, because every node sends its next step as soon as the last is confirmed.
The router's queue then always holds a step of each node, and a write waits for two passes through it.

While writes wait for a copy, a node now pauses after each step for its round trip times the number of nodes, up to 150 ms. A load without such writes is as fast as before.

Three alternating runs of `immediate-writes` on six busy cores, with 12 nodes a region, 400,000 items and 600 queries/s, over the first 7 s of the load: the worst region's p99 was 68 ms (75 in the worst run)
instead of 129 (196). The copy loaded half as fast. It was not repeated with 32 nodes.

## The standard workload at 6197f8e

Three alternating runs with 10 million items: `feeddb bench --rate 9000,24000` at `6197f8e`, and the same load generator with
`--server-binary` of 0.1.0, `--rate 4000,7000` and `--duration 25s`. Each cell has the median and then the worst run.

| Version | Queries/s | Good/s | Good/s per core | Late | Blank | p99 ms | Write p99 ms in region a (limit 32) |
|---|---|---|---|---|---|---|---|
| This one | 24,000 | **23,845**; 23,756 | **1,248**; 1,231 | 18; 39 | 2; 6 | 35; 37 | 105; 123 |
| This one | 9,000 | 8,992; 8,933 | 661; 649 | 0; 3,253 | 0; 0 | 16; 20 | 34; 44 |
| 0.1.0 | 7,000 | 4,688; 2,442 | 247; 158 | 99; 169 | 6; 7 | 53; 53 | 365; 22,774 |
| 0.1.0 | 4,000 | 3,979; 2,625 | 305; 179 | 2; 205 | 0; 4 | 22; 53 | 52; 1,609 |

Every run failed the write gate. So did one run at 6,000 queries/s on another machine (write p99 59 ms), which passed every other gate.
The host withheld 5 to 7 cores from the worst run of 0.1.0. The 3,253 late answers, of up to 422 ms, were not traced.
The servers took 29 to 35 GiB, and imported about 27,500 items/s per core.

The storage nodes are the limit. They use 13 of their 15 cores at 24,000 queries/s, and 10 at 9,000, because most of their CPU follows
[rounds of messages and commits](write-rounds.md#roofline), not requests.

| Single runs of 5 to 8 s | Flags of `feeddb bench` | Result |
|---|---|---|
| Queries without writes | `--rate 30000 --scenario parts` | 487 us a query, 100% good. The phase before it, with no load, took 4.3 of those 14.6 cores |
| Feeds at 3 and 64 nodes | `--items 1000000 --rate 30000 --sweep --scenario feed` | 6.9 and 10.4 cores; p99 4 and 18 ms |
| 3 nodes | `--items 3000000 --nodes-per-region 3 --rate 50000` | 94.6% good on 16.5 cores, limited by the routers. 0.1.0: 93.3% on 19.2 |
| 256 nodes | `--items 200000 --nodes-per-region 256 --rate 200 --sweep --scenario feed` | Ready in 13 s. Idle, the 774 processes take 3.9 cores and 44 GiB |
