# Membership changes and automatic rebuilds

## Problem

Nodes are added, drained and replaced under load, and a region rebuilds a dead node by itself. A rebuild at the wrong time is
harmful: it gives up a disk that may hold acknowledged writes, and adds load to a cluster that is already weak.

## Declared state, not jobs

A command only sets flags on a node in the shard map. Twice a second the schema leader derives the target placement from the map
alone and takes the steps that the nodes' reports allow. There is no job record to resume after a leader change, and cancelling is
the same code as starting: if a joining node dies, the target becomes the old placement again and no data moves.

In 150 random additions, drains and replacements, the number of full replicas copied equalled the lower bound each time.

Among equally small moves, the planner prefers shards that have the same holders in the other regions. Growing three regions from
3 to 4 nodes, one region after another, ends with 4 shard groups, so each node still has two full peers. A node that returns after
a rebuild gets exactly its old shards back.

## Failure detection

Every node polls the leader for new metadata anyway, so the leader's list of recent callers is the failure detector. The poll
interval grows with the cluster, which holds the leader at 250 polls a second.

## What was wrong at first

The timer restarted only during a mass failure. With both members of one pair down in a large cluster, the rebuild was blocked but
both timers ran out. When the first node returned, the second was declared dead at once, although it was probably seconds from
returning too. The planner's tests found it. The timer now runs only while a rebuild would be allowed.

The starting design has a survivor seal its pair with a long-dead partner. Here that happens only as part of a rebuild or a drain.
A region without room keeps the pair until an operator replaces the node.

"Room" is a ratio of shard counts, not measured memory. Dead nodes count toward the planned size, so rebuilds cannot cascade.

## Under the standard workload

One run each of `feeddb bench --items 1000000 --rate 10000 --scenario NAME` on a 32-core machine, with 50 ms deadlines. Neither
had a wrong answer or an unacknowledged op.

| Scenario | Duration | Good answers | p99 |
| --- | --- | --- | --- |
| `add-drain` | 7 s | 69,099 of 69,099 | 9.4 ms |
| `rolling-restart` of 9 storage nodes | 28 s | 278,386 of 279,181: 426 degraded, 80 late, 59 failed, and a blank feed or more | 38.7 ms |

The rolling restart misses its target of no degraded or failed answer. During that run the virtual CPUs waited 266 s for the host,
against 28 s in the other, so the cause is not established. With 10 s deadlines, the end-to-end test sees no such answer.

Two more rolling restarts at 6a6b762, on a quieter 32-core machine, had no late, blank or failed answer, but 71 of 117,985 were degraded at
5,000 queries/s and 199 of 254,056 at 10,000. The reasons were `catching_up` and `timeout`; they were not traced.

Those answers needed two round trips to another region. Routers return to a restarted node over about a second, and the stop check did
not wait for that. A feed whose viewer was on the first node, while a second node of the region was stopping, spent 44 to 60 ms
in the network. The check now asks the routers, and routers count both round trips before they bypass a recovering node. A region that
returned had the same cause: its routers were ready as soon as any region served every shard. They now wait for their own, and
the load generator returns to a router only once it is ready, as a load balancer does.

Three alternating runs of `feeddb bench --items 500000 --rate 5000 --scenario NAME` on a 32-core machine. The commits differ in much else too.

| Incomplete answers | ecedb48 | 2a8c4d2 |
| --- | --- | --- |
| `rolling-restart`, of about 125,000 | 10, 3, 134 | 0, 0, 215 |
| The return in `lose-region`, of about 30,000 | 393, 1,442, 1,182 | 59, 0, 306 |
| Time that the virtual CPUs waited for the host | 3, 5, 60 s | 6, 0.4, 31 s |

The third new rolling restart also had 387 failed answers and 843 late ones, 645 of those because the load generator sent them late. The other two had none.
The remaining incomplete answers of `lose-region` probably come from new connections, which the load generator opens without asking `/readyz`,
as feeddb's own clients do.

## Moves beside a dead node

`feeddb verify` seed 469409127 found shards stale everywhere from 5 s after one node died. A move had begun just after the death. The new
replica formed a pair with the dead node, and could not vouch for it: a new replica cannot tell that its shard map is not from an old disk
until it has seen a proof, and no proof was possible without that pair.

| Option | Verdict |
|---|---|
| Begin no move without fresh reports from all members | Not built. The node can die just after its report, and a rebuild is a move beside a dead node |
| Let the new replica vouch once it sees any proof from after its start | Not built. A node that started just before the move may never see one |
| Count new pairs only from a further step, after the new replicas have seen a proof | Chosen. It adds one map version to a move, and no rule to the proofs |

The simulation had never combined membership changes with its single-fault seeds, the only ones that check availability. Now it does.
That, and reading the code, found three more defects:

- A dead node could not be replaced if one of its partners had restarted. The new replica waited for a proof, which needed the seal that
  follows its activation. The simulation missed it because its heal restarts every node.
- An op on a shard that had just moved away ended its whole batch, so ops on other shards became `unknown`.
- A node that was removed while it was down got no reply from its former peers, and served its old data, marked stale, until it reached a voter.

The availability check has four exceptions for those seeds: a replica that is not active yet, an op that arrived before its replica became
active, a cut-off region that a rebuild has left with no log replica, and the 4 s after a split, when a replica may need a snapshot.
