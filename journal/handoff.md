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

## After the retry window

A removed replica cannot tell which of its entries were acknowledged. Most are attempts that ended as `unknown` and were sent again
elsewhere. Once the members have reclaimed that identity, merging the entry would count it twice. The first version therefore refused
entries below `reject_before`, and lost them together with the rest of their streams. The simulation exempted that case.

| Option | Verdict |
|---|---|
| Record durably which entries a pair confirmed | Not built. An acknowledged op can still have another copy, from an earlier attempt |
| Merge the parts of an op that need no identity | Not built. It breaks the atomicity of an op |
| Keep identities until every former member has handed off, with no way out | Not built. One destroyed machine would stop reclamation for good |
| The same, until an operator drains the node | Chosen. Draining a dead node already means giving up its disk |
| After such a drain, copy the decidable entries to a new stream and write the others to a file | Chosen. Blanking entries in place was rejected: two receivers could disagree on an entry |

The price is that a dead node, although rebuilt, suspends reclamation for its shards until it returns or is drained: at the brief's
load, an estimated 13 GB of disk a day on each affected server. An alert covers that.

A former pair is released after two rounds of reports. With one, a member could report, roll back, and write with its partner before the
partner reports. `TestReactivatedPairLosesNoWrite` now also runs with a 1 s retry window and sends one op to both sides. With the
suspension removed, that op counts twice.

## The simulation

An old disk now brings back its own shard map in every seed. Ops that a removed pair
acknowledges are exempt from the freshness checks, but not from durability and convergence. Convergence also requires that every handoff has ended.
Only one of 2,000 seeds reactivates a pair, and it acknowledges nothing. With membership changes in every seed and the long
window in two thirds, 3,000 more seeds pass, with 11 reactivations and 72 ops acknowledged after them under an outdated map.

Seed 575 found a livelock in the first version. The sender forgot that a stream had expired at the next reply, so the handoff never
ended and the node could not rejoin.
