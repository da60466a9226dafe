# A second copy of viewers in each region

## Problem

A feed's only call is its viewer's lookup. With distant regions and 4 nodes in each, one stopped node gave 24 to 28% of its region's feeds status 503 until it returned,
although `safe-to-stop` had approved it and the top tier could prove those pages. With near regions the lookup went to another region,
and about one hide in 10,000 was absent from its viewer's next feed at the peak.

## What to copy

| Option | Verdict |
|---|---|
| A reader for each storage node | Doubles the memory, and the cost of applying every view and like |
| Routers cache lists | A hide would have to reach every router, and the first feed of a session still needs the node |
| A new key of the schema | Off until someone reads about it |
| Every collection with a set | One set in a collection of 62 million items a node would double that node's index |
| **Collections with a set or weights, and no rank profile, on the log replica's node** | Kept. That node is on another machine already, and the shard map needs no change |

The copy is a second store, so sets, weights, vectors, deletions, retention and erasure are the code of the first.
Its source replaces the entries of other collections by a count, which takes 39 ns an entry in the standard mix (`BenchmarkViewerOutboxAppend`).

A snapshot for the copy has all identities of the shard, because they do not name their collection. Leaving them out looked safe, since two copies of an op merge in any order.
But a duplicate writes only at its floor, and a copy that took it for the first would undo a later write for good. So a copy that is built at the peak rate
holds up to 10 GB of identities for one retry window.

## Making a block hold

The first design gave the copy a lease in the source's write gate, as readers have. That fails once the copy follows another region while its source is away:
a source that returns, or that only the copy cannot reach, waits out its own lease and acknowledges, while the copy serves under the other one.

| Option | Verdict |
|---|---|
| Leases from the other regions' replicas hold their writes too | Not built. Every write there would wait for a round trip to the failed node's region |
| The source calls the copy | Not built. Its silence does not show that routers cannot read it |
| The router always calls the copy | Not built. It adds two calls in series to every hide |
| The copy stops serving until its proof covers each diverted write | Not built. Proofs are 0.5 to 1 s old, so under any load it would never serve |
| **The source says whether the copy has confirmed the write. If not, the router fences the copy, which pulls from the origin** | Kept |

So no reply waits for the copy on a storage node, and the write gate is still the only one. A dead copy delays nothing, where a lease in the gate would have cost 750 ms.
The copy never serves as stale: where its source is stale it has no advantage, and the router needs no rule for two stale sources.

The simulation found that a confirmation and a write in the same instant were taken in the wrong order, and that routers knew no node without a full replica.
Each of 12 planted bugs is caught, the slowest after 1,011 seeds.

## Routing

If the viewer's shard does not follow the copy's lists, the read falls back to empty lists. At first it waited until the deadline if the router had a top tier, which needs no time.
The top tier's simulation then had healthy shards missing in 6 of 80 seeds, where the tier did not prove that page either. The fallback now starts at 80% of the deadline, as for a lookup.
A read that restarted [kept the lists](bugs/restarted-read-keeps-copied-lists.md), which no simulation showed.

The first version sent all lookups of a failed node to its copy. In the routing model, with 3 nodes at 70% of capacity, that overloaded the copy's node:
88.5% of the answers were complete with one node paused and 83.5% with one slow, against 100% without copies.
That node now sheds lookups to another region while its calls wait 2 to 6 ms longer than usual, which gives 100% again. Hedges and distant regions are exempt.
"Usual" was first the median node, which of three is the copy's own when the third is slow: one seed in 18 then stayed at 82.6%. It is now the lower quartile.

A lookup whose node is still working through a queue is not hedged. Hedging it to a copy without a queue ("Hedge a queued lookup to a viewer copy without a queue") was built and removed:
it saved 8 of 9 incomplete feeds in `node-stalls`, but spent the searches' budget. Bad answers rose from 934 to 1,340 in `packet-loss`, and incomplete feeds from 263 to 491 in `overload`.

## Gain

`feeddb bench --network far --nodes-per-region 4 --rate 1500 --duration 12s --scenario kill-node` with 200,000 items, three alternating runs on five shared cores. Median, and the worst:

| | Before | After |
|---|---|---|
| Complete feeds in the node's region | 72.9% (71.6) | 97.1% (96.6) |
| Complete feeds in all regions | 91.0% (90.3) | 99.0% (98.9) |
| Good answers while the node returns | 99.0% (98.9) | 100% |
| `immediate` writes in the region, p90 | 230 ms | 313 ms (328), for the copy's pull from the origin |

In the two runs whose time lines were read, every bad answer was in the first 1.6 s, in which the routers load the node's part of the top tier from another region.
So one of these short runs missed the 99% of the gate. Keeping that part while its source changes would remove the rest.

With near regions another region already saved most feeds, so the gain is that lookups stay, and with them read-your-writes. The routing model, summed over 10 seeds (6 for slow machines):

| Fault, with 32 nodes | Lookups in another region | Incomplete feeds |
|---|---|---|
| Slow machines | 2,950 -> 60 | 28 -> 25 |
| One node killed; paused | 978 -> 92; 978 -> 74 | 0 -> 0; 1 -> 0 |
| 5% of the nodes paused | 1,451 -> 215 | 78 -> 9 |
| 5% packet loss | 751 -> 8 | 183 -> 60 |

Real processes show no gain in good answers with near regions. One build with the copy on and off, 32 nodes a region, 400,000 items and 12,000 queries/s,
in three alternating runs of 6 s a phase on 32 cores. Median, and the worst:

| Good answers, % | Off | On |
|---|---|---|
| `slow-machines` | 99.57 (99.28) | 99.25 (99.08) |
| `kill-node`; its return | 99.99 (99.53); 100 | 99.98 (99.98); 100 |
| `pause-node`; its return | 100 (99.94); 100 | 99.99 (99.85); 100 |

So `slow-machines` misses 99.9% either way, and was worse with the copy in two pairs of three. In those two, about half of its bad answers were failed requests, probably refusals, which a second copy cannot prevent
and its CPU may add to. That was not traced. `own_writes` had no miss in 45,000 hides at 40,000 queries/s, with or without the copy, so the miss at the peak was not reproduced.

## Cost

The first version, with 32 nodes a region, 1 million items, 20,000 viewers and 40,000 queries/s, in three alternating runs of 15 s on 32 cores. The host disturbed one run of each, so these are the other two:

| | Before | After |
|---|---|---|
| Storage cores; all server cores | 7.8, 7.9; 14.2, 14.2 | 8.7, 9.1; 14.9, 15.7 |
| Resident memory of 96 nodes and the routers | 14.5 GiB | 16.3, 16.9 GiB |
| Stores | 1,300 MB | 1,300 MB, and 724 MB of copies |
| `immediate` writes, p50; p99 in the worst region | 18 ms; 47, 51 ms | 18, 19 ms; 53, 59 ms |
| Loading the viewers | 2.2, 2.3 s | 3.2, 3.3 s |

A profile at the peak's load for each node put the copy at 9% of a storage node: applying 2%, the copy's side of the pulls 1.5%, the source's 1.3%, the outbox 1%, and the rest in sockets and the scheduler.
Each `immediate` write costs a reply and a new pull, and so one wakeup of each of two nodes. That stands in the way of less.
Since then buffers are reused, stacks grow once, proofs ride on the replies for such writes, and a source searches only its recent batches. These were not timed one by one.
In the runs at 12,000 queries/s above, which have them all, the storage nodes took 4.83 cores (worst 5.28) against 4.87 (4.99) with no fault, and 6.40 (6.70) against 5.79 (6.02) on slow machines.
The copy added 1.1 to 1.9 GiB to 96 nodes. `immediate` writes had a p50 of 16.4 ms and a p99 of 21 ms with it, and 16.5 and 22 ms without.

## Left open

Over 18 seeds, the routing model's fault cases break a bound in 6 of 234 runs, against 8 without copies. In the four that were traced, a random burst of searches gave the nodes a queue of 15 to 44 ms,
which admission then rightly refused or was a tick late to bound: it allows a burst of 16 reads whatever they cost, and a call costs 2.2 ms in the model.

With 3 nodes at 60,000 queries/s, the p99 of `immediate` writes rose from 38 to 48 ms to 45 to 59 ms over a range of changes that includes the copy. The wait for it is the first suspect, and was not tested alone.

## Its cost at the peak

One run each on one quiet machine, in this order: 32 nodes a region, 10 million items, 60,000 queries/s for 60 s.

| Version | Good | Cores: routers; storage | Good answers a second for each core |
|---|---|---|---|
| With the copy, and all other changes up to `35aa0dd3` | 82.0% | 8.8; 13.2 | 2,237 |
| The same without the pause of checkpoints on a busy core | 60.2% | 9.2; 13.0 | 1,627 |
| `7d378a79`, which has neither | 77.7% | 9.4; 11.8 | 2,198 |

So the storage nodes take about 1.3 cores more, and the pause hides what that would cost. That pause was the first suspect for a [worse run on another machine](time-table.md), wrongly.
In profiles at 40,000 queries/s, their work outside checkpoints rose by a tenth. The copy's pulls and its outbox were about 5% of their time. A build without only the copy was not run.
