# Background work at the peak

## Problem

Runs of 10 s on 1 million items passed every gate at 30,000 queries/s. Runs of 60 s on 10 million did not, and at 60,000 they were 50 to 82% good.
[The tail of storage nodes](storage-tail.md) had shown that a full core makes the tail, but not what fills it only in the long runs.

## Method

All runs have 32 nodes a region on one 32-core machine. `perf` attributed each few seconds of the nodes' time to a kind of work. A temporary build logged each index compaction,
garbage collection and refusal, and changed one setting every 2.5 s within a cluster. The same host's speed varied by a fifth within a minute, which the routers' CPU time at a fixed rate shows,
so only large differences mean anything.

## What the long runs had

| Cause | Evidence | Change |
|---|---|---|
| The import was not saved yet | In a run with 9% good answers, writing the import's sets took 13% of the nodes' time and compacting them 6.5%. The benchmark's wait for background work had ended while 7 to 8 cores waited for the disk, because it read only CPU time | It counts that wait too. Its limit of 30 s is unchanged. This corrects the measurement, and makes no server faster |
| Pebble rewrote each store every two minutes | Four checkpoints of about 8 MB led to a rewrite of 116 MB, and of 68 MB in the viewer copy. That was 5% of the nodes' time in a model of an eighth of the peak, and comes to 150 MB/s on the disk of 96 logs | [Up to 15 small checkpoints share a compaction](#delayed-compactions) |
| Index compactions fall due together | All nodes get the same searches and equal shares of the writes. Their compactions started in seconds 5 to 9 and 30 to 36 of each run, and hardly any between. Routers rebuild 100,000 to 200,000 entries every few seconds, on one of their two cores | While searches arrive they take at most a quarter of a core, and less on a contended one |
| Time slices of 0.3 ms | This kernel ends slices by a high-resolution timer, so six nodes of a core take turns within one frame or batch, and all finish last | 3 ms where nodes outnumber 16 or more cores |

## Each change

| Change | Measure | Before | After |
|---|---|---|---|
| Time slice. 50,000 queries/s, 1 million items, three alternating phases | `immediate` p99 in region a, ms | 62, 82, 301 | 78, 43, 49 |
| | Good answers, % | 96.8, 93.2, 94.5 | 94.8, 99.0, 99.1 |
| Index compactions that pause on a contended processor. 40,000 queries/s, 1 million items, only two pairs of 40 s | Good answers, % | 99.76, 99.95 | 99.94, 99.99 |
| | `immediate` p99 in region a, ms | 45, 31 | 38, 33 |
| The same with the limit of a quarter, against no pacing. One router on two cores of a busy machine at 11,500 queries/s, three pairs | Good answers, % | 85.6, 92.4, 96.9 | 86.9, 91.5, 97.9 |
| Delayed compactions. Single profiles of two different runs | Nodes' time in Pebble's compactions | 5%, in the model | 0.2%, at 40,000 queries/s with 10 million items |

**Only the time slice has three alternating pairs that differ.** The gain of pacing is within the hosts' noise. The limit of a quarter is kept because profiles showed a router's compaction taking half a core
under the first rule, which seldom finds one of two processors contended.

### Delayed compactions

The 0.2% flatters the change, since a run of 60 s ends before the delayed compaction. By count, 15 checkpoints instead of four leave about 1.4% in a steady state. No run was long enough to show that.
Longer intervals between checkpoints would save as much, but would weaken the bound on erasing a purge from the logs, and lengthen a restart.
The delay costs each read from disk further sublevels, so it ends once reads have lost the compaction's time, and when the node is idle, erases a purge or lacks disk space.

## The viewer copy by itself

One build with the copy on and off, at 60,000 queries/s on 1 million items. Storage took 11.43 cores against 10.47, and with longer time slices 11.12 against 10.01. **So the copy is about one core of the 1.3.**
Applying its entries is 2.2% of a node and its outbox 1%, at the same 2 us an entry as in the node's own store. An unapplied tail would only defer that, so it was not built.
The rest is its checkpoints and compactions, and two wakeups for each `immediate` write. A lookup at the copy reads the disk, and those took 2 to 4% of overloaded nodes.

## No gain, and wrong guesses

| Tried | Result |
|---|---|
| Time slices of 20 ms | `immediate` p99 of 71, 56 and 38 ms, like that of 3 ms |
| No `sched_yield` in a node's background work | 56, 107 and 74 ms |
| Collapsing the nodes' heaps to huge pages | The whole machine stalled for seconds, with 7 to 47% good answers |
| No such collapses in routers, where one takes up to 60 ms | One run, with as many refusals |
| A scatter target of 20 ms, or three times the burst | Each fails the routing model's tests of overload |
| A minimum for the scatter limit while the traffic is steady and a delay is brief | It passes those tests. But pausing all nodes for 25 ms caused no refusal without it either. Not committed |
| Moving a router's worker off the core of the other one | They shared a core in 3% of the rounds, with or without it. Not committed |

## Result

One cluster with 10 million items and no steal, with 60 s at each rate after a warm-up of 8 s, at about `9befbb0b`. No answer was wrong, and the final checks passed. **No rate passed every gate.**

| Queries/s | Good % | Late | `immediate` p99 in a; b; c, ms | `eventual` p99 | Router + storage cores | Good/s per core |
|---|---|---|---|---|---|---|
| 30,000 | 99.80 | 10 | 55; 52; 61 | 267 | 5.3 + 8.7 | 2,139 |
| 40,000 | 99.73 | 70 | 48; 49; 58 | 149 | 6.2 + 9.9 | 2,469 |
| 60,000 | 87.9 | 397 | 444; 355; 298 | 681 | 9.6 + 12.8 | 2,352 |

Earlier quiet hosts had given 99.76% with an `immediate` p99 of 149 ms at 30,000, and 50 to 82% at 60,000. Those runs did not alternate with this one.

## What stands in the way

- At 30,000 queries/s, 93% of the bad answers came in the first 15 s, and the other 45 s were 99.98% good. Most were timeouts. The cause was not traced. The top tier's load is the first suspect.
- At 40,000, refusals come in bursts of 30 to 300, whose size follows the slowest response as a backlog of 35 to 80 ms in one router's sockets would. They cluster around the routers' index compactions and garbage collections.
- At 60,000 the routers' cores are 80% busy, the nodes' 85% and the generator's 94%, so no other layout has cores to give. The gate of `immediate` writes needs the nodes' cores about half idle.
- A node's profile is flat: queries 25% and their sockets 8%, applying 17%, other sockets 8%, the scheduler 7%, admitting and receiving writes 7%, commits 4%.
  Combining a batch's increments was not built: by Zipf's law about two thirds of a round's items are distinct, and the repeated ones are those in the cache.
- Regions of 128 and 256 nodes were not examined again.
