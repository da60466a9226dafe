# Assigning cores to a local cluster

On 32 cores the launcher gave each of six routers two cores, pinned 96 storage nodes to 15, and left 5 to the load generator. At the peak the routers refused
half of the queries or more while 6 to 9 cores were idle.

All figures are single runs of 8 s at 60,000 queries/s, with 1 million items and 32 nodes a region. The host's steal varied, and the servers changed between the two series, so only large differences mean anything.

## More cores for the routers

| Routers a region; their cores; GOMAXPROCS | Storage cores | Good | Router + storage cores used |
|---|---|---|---|
| 2; 2 each; 2 (the old layout) | 15, pinned | 21%, 39% | 9.4 + 10.6, 9.8 + 11.1 |
| 2; 3 each; 3 | 9, pinned | 3% | 13.0 + 8.5 |
| 2; 3 each; 3 | 9, shared | 24% | 12.2 + 8.8 |
| 3; 2 each; 2 | 9, pinned | 7% | 11.8 + 8.6 |
| 4; 18 shared; 2 | 9, pinned | 3% | 14.3 + 8.7 |
| 1; 6 each; 6 | 9, pinned | 29% | 13.8 + 8.3 |
| 2; all 27; 3 | All 27 | 38% | 10.6 + 10.9 |

I expected storage to need 6 cores, as an earlier run had shown. In that run the routers had been holding back the writes. It needs about 11, so on 9 cores calls time out and writes wait for seconds.
More routers gain nothing, because each has a fixed cost for every node.

## Overlapping cores

| Layout, with two routers a region | Good | Cores used | Stolen cores |
|---|---|---|---|
| The old layout | 11%, 11% | 8.1 + 11.0, 7.8 + 10.1 | 2.3, 3.8 |
| **Two own cores and the storage cores, GOMAXPROCS 3** | **68%**, 15% | 11.6 + 9.5, 9.0 + 10.0 | 0, 6.5 |
| 12 cores that the routers share, GOMAXPROCS 3 | 45% | 10.4 + 9.8 | 2.3 |
| 15 shared, and storage on 12 | 62%, 6% | 13.1 + 10.3, 8.9 + 9.6 | 0, 8.6 |
| Each storage node may also use one router core | 14% | 7.1 + 10.6 | 0.1 |
| Both directions | 43%, 35% | 11.0 + 10.5, 10.2 + 10.6 | 0, 1.6 |

The old layout had no quiet run in this series. Quiet runs a few commits earlier gave it 48 to 50%.

The launcher then used the second row. With storage on 12 cores, the p99 of `eventual` writes was 1.2 s against 0.2 s. Storage nodes on the routers' cores delay the routers.

The choice has a price below saturation. With `immediate-writes` at 12,000 queries/s, the old layout used 5.1 + 10.7 cores with a write p99 of 66 ms, and the new one, a few commits later, 5.9 + 11.3 with 62 ms.
Another pair of runs suggests that it also adds 5 ms to the median write. Neither was isolated in alternating runs.

## After the routers' workers became alike

Single runs of 7 or 8 s at 60,000 queries/s, with 1 million items. The second series has the [new admission](admission-signals.md#a-saturated-router), frames and batches of 16 ms.
An asterisk marks a run from which the host took over a core.

| Routers' cores; GOMAXPROCS | Storage cores | Good, first series | Second | Router + storage cores | Storage run queue | `immediate` p99 |
|---|---|---|---|---|---|---|
| Two own and the storage cores; 3 | 15 | 61%* | 79% | 12.2 + 10.5 | 42 | 119 ms |
| **Two own; 2** | 15 | 77% | **88%** | 10.2 + 9.8 | 15 | 71 ms |
| 14 for all routers; 3 | 13 | 82% | 38% | 11.8 + 10.6 | 32 | 1.7 s |
| Five for two routers; 3 | 12 | 72%* | | | | |
| Two own and one fixed storage core; 3 | 15, with half as many nodes on those | 72% | | | | |
| All 27; 3 | 27 | 65% | | | | |

With `immediate-writes` at 12,000 queries/s, the first three rows gave 774, 804 and 788 good answers/s per core, and a write p99 of 61, 63 and 69 ms. So the third thread costs those routers half a core, and does not delay the writes.

With 3 nodes a region, which are not pinned, the order is the reverse:

| Routers' cores; GOMAXPROCS | Good | p99 | Router + storage cores | Gates |
|---|---|---|---|---|
| **Two own and the storage cores; 3** | 100% | 6.9 ms | 10.5 + 7.5 | All pass |
| Two own; 2 | 98.2% | 31 ms | 10.1 + 7.5 | Two fail |
| 15 for all routers; 3 | 100% | 7.8 ms | 11.2 + 7.5 | All pass |

So a router may take a third core only from storage nodes that are not pinned.

## What stands in the way

With 32 nodes, the whole peak needs about 11.6 cores of routers, 11 of storage and 4.7 of the generator, which is 85% of the machine. Routers need some 14 to absorb their bursts,
and storage nodes, which wake together, time out on 13. So over 6 cores stay idle, most of them the storage nodes', while routers refuse. Every layout that lent those to the routers lost more than it gained, or was unstable.

An earlier guess was that the kernel does not wake a thread on a halted virtual CPU. A C program with three threads and the same pattern of wakeups waited for none of six idle cores.

## Exchanging nodes by their load

Cores with seven nodes were 83 to 91% busy at the peak and those with six 71 to 78%, and [a full core makes the tail](storage-tail.md). Sharing cores does not help.
In one run at 55,000 queries/s, nodes waited for a core 34 and 48 s a second when pinned, 59 with two cores each, and 116, 159 and 199 in groups of 3, 5 and 15 cores.

The commit "Exchange pinned storage nodes between cores by their load" measured each node's CPU time twice a second, and exchanged nodes of one region between the fullest core and another.
Two clusters with 1.5 million items alternated it with the fixed layout every 3 s, at 55,000 queries/s:

| Layout | Good, first host | `immediate` p99 in region a, ms | Good, with no steal | p99 |
|---|---|---|---|---|
| Fixed | 82, 61, 86% | 74, 747, 88 | 95, 98, 94% | 88, 58, 165 |
| Exchanged | 77, 83, 84% | 98, 76, 210 | 94, 87, 98% | 463, 546, 94 |

It gained nothing, and the commit "Leave pinned storage nodes on their first cores" removes it. My explanation, which was not tested: the load moves faster than it is measured. A popular item,
a collection or a segment's build fills a core for a few hundred milliseconds, which is all that a p99 needs, and on a full core every node measures the same share.
