# Writes that go to another region

## Problem

A write to a slow or silent node waited 400 ms and then went to another region. That was too late for `eventual` batches, each of which touches nearly every node.
And for an `immediate` write it was wrong: [the region's queries kept reading the node at home](bugs/diverted-write-is-missed-at-home.md).

## Fences

| Option | Verdict |
|---|---|
| The router reads such shards from the origin | Not built. The region's other routers do not know |
| The router tells the other routers | Not built. A paused router would need a lease from each of the others |
| Wait until every current replica's proof covers the write | Not built. Proofs are up to 1.5 s old, so they would have to be renewed several times as often, on idle shards too |
| The node at home names the shard stale at once | Not built. Each write would move the top tiers' source there and back, and with distant regions it would degrade every answer |
| Never divert an `immediate` write | It waits as long for a slow disk, and a paused or dead node still needs an answer |
| **The router calls the node at home, which catches up or turns stale** | Kept. [Replication](../docs/internals/replication.md#fences) has the rules |

A paused node answers no call, so its published proofs now expire after 750 ms. That is the shortest time that an idle node, which ticks every 500 ms, can keep.
Readers had their own gate, with a timeout of 250 ms after which they served without the write for up to 2 s. They now hold leases in the top tiers' gate, and the second gate is gone.

The simulation's new check found [a barrier that passed too early](bugs/hello-passes-a-barrier.md). It exempts two cases, which remain known issues:
a router that cannot reach a running node, and a shard that moves during the write. Sending the fence through the origin as well would close the first.

## Hedges

An overdue call of an `eventual` batch is repeated whole in the next region. Taking each op from whichever side acknowledged it was rejected, because two ops of one entity could then
have stamps from different clocks. The batch is checked at its existing polls, every 50 ms, so a batch without a slow node wakes no more often than before.

## Result

Real processes on five cores, with 2 nodes a region and 1,000 queries/s, one run each. The fsyncs of one node take 500 ms.

| | Before | After |
|---|---|---|
| Single writes that the next feed lacked | 21 of 202 | 0 of 205 |
| `eventual` writes in the node's region, p99 | 350 ms | 148 ms |
| `immediate` writes there, p99; slowest | 46; 48 ms | **1,035; 1,048 ms** |

With a paused node the two classes had a p99 of 81 and 698 ms, and with a killed one 97 and 79 ms.

**The scenario `slow-disk` then failed its gate `write_recovery`,** which allows 1 s. The node applies an entry only after its own commit, and that waits for the commit in progress.
Turning stale after 0.9 s would pass it, and degrade the region's answers several times a second instead.

## Applying before the commit

| Option | Verdict |
|---|---|
| Start no commit that nothing awaits | Not built. The fences themselves keep a commit in progress |
| Overlap two fsyncs | Not built. It halves the wait only on a disk that is slow without being busy |
| **Apply a copy of the fence's entries in the maintenance pipeline** | Kept. The store skips them when their commit has ended. No driver and no message changed |

It is safe because another full replica has committed each such entry, and recovery already accepted a store that is ahead of its log.
Counter sets are left out in both directions, as `earlyApplier` explains. A fence for a shard with a pending set therefore waits as before.

`feeddb bench --scenario slow-disk --items 20000 --rate 300 --duration 10s --nodes-per-region 2 --routers-per-region 1`, alternately on two cores, with seeds 1 to 3:

| | Slowest batch, ms | `write_recovery` | Single writes that the next feed lacked |
|---|---|---|---|
| Before | 964, 1,028, 1,044 | Failed twice | 0 of 214 |
| After | 148, 114, 149 | Passed | 0 of 215 |


## The planted bug that survived

A failover that ignores the first origin's timestamp had survived 5,000 seeds. It shows only if an origin takes an entity's first op and not its second, and a third origin has not heard of the first.
Real nodes do that when they are short of memory, and simulated ones never did. Now they do. The bug is caught at seed 216, and seed 530 found [a real one](bugs/failover-repeats-first-of-two-ops.md).
