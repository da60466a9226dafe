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
