# Handoff from removed replicas

A member that had sealed a pair could return from an old disk and meet a partner that had missed the removal. The two acknowledged
writes, and deleted them on learning the new map. 1,500 random seeds had not reached this. `TestReactivatedPairLosesNoWrite`
scripts it with five endings: all 40 runs lost an acknowledged write before the handoff, and none does with it.

| Option | Verdict |
|---|---|
| Acknowledge nothing after a start until the voters confirm the map | Not built. A region that restarts while cut off could not write |
| Keep the data and use it again on rejoining | Not built. A node may never rejoin, and its old entries would bypass reclamation |
| Report positions and let the members fetch | Not built. A drained node leaves the map, so the members may have no address for it |
| The removed replica calls the members and pushes what they lack | Chosen. The receiver keeps no state, and the log format does not change |

## Why it ends at the retry window

A removed replica cannot tell which of its entries were acknowledged. Most are attempts that ended as `unknown` and were sent again
elsewhere. Once the members have reclaimed that identity, merging the entry would count it twice. Waiting for former members before
reclaiming would let one dead node stop reclamation for good. So the receiver applies `reject_before`, as it does to a write.
Streams have no gaps, so the entries after a refused one are lost too. Sending those as new ops would save them, and is not built.

## The simulation

An old disk now brings back its own shard map in every seed whose retry window outlasts the run, a third of them. Ops that a removed pair
acknowledges are exempt from the freshness checks, but not from durability and convergence. Convergence also requires that every handoff has ended.
Only one of 2,000 seeds reactivates a pair, and it acknowledges nothing. With membership changes in every seed and the long
window in two thirds, 3,000 more seeds pass, with 11 reactivations and 72 ops acknowledged after them under an outdated map.

Seed 575 found a livelock in the first version. The sender forgot that a stream had expired at the next reply, so the handoff never
ended and the node could not rejoin.
