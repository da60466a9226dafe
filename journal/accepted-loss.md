# Dead nodes and accepted losses

## Problem

Region c is cut off, and c1 and its log replica c2 acknowledge a write. c1 dies, c2 restarts on an empty disk, and the split heals.
In 0.1.0 the rebuild then made every region answer without the write and with `degraded: false`. So did a replacement without `--force`.
One disk had been lost, which the guarantees cover.

One flag, `IsDead`, meant both "move this node's replicas" and "its data is given up". A timer could set it, and it let c2 seal the pair
without vouching. The planner checked only that the partner was reachable.

## Options

| Option | Verdict |
|---|---|
| Start no rebuild unless every partner vouches | Not built. A partner can lose its disk between that check and its seal. The commands make this check only to refuse early |
| Let a partner vouch if its disk is not empty | Not built. An old copy or a truncated log looks intact |
| Keep the move in its first step until the node returns | Not built. Peers would keep their logs for the dead node without limit |
| Move the replicas, but keep the unvouched pair until an operator's `--force` is in the map | Chosen. The rule sits in the one function that removes pairs |

The price: a plain restart of a partner between a node's death and its seal looks the same, so it now also takes an operator.
`safe-to-stop` refuses such a restart.

The first version left the region's remaining nodes unready for as long, because their new replicas could not serve. With the default roles that
would have emptied the region's load balancer. Readiness now leaves out shards that wait only for a dead node.

## Forced replacements that never ended

| Cause | Fix |
|---|---|
| The new replica waited for every member that was not marked dead, such as the rest of a lost region | After an accepted loss it waits for reachable full replicas only |
| The new placement put a log replica on another unreachable node | That replica is not awaited either |
| No pair was left that could learn of the announcement | All remaining members must know instead |
| Both copies of some entries were gone, but log replicas kept watermarks for them, so nobody could catch up | The log replicas join again |
| A live node cannot be replaced while a whole pair is down, since its successor gets no proof | The command is refused. If that happens later, the node list names the blocking nodes and the command exits |

For the watermarks, filling the gap with empty entries was rejected: the lost node may return with the real ones. Ignoring unreachable positions in
proofs was rejected because it would also hide the next loss. Joining again needs no new message, and the [handoff](handoff.md) already moves
the entries after a gap to a new stream. It did so only for a current receiver, whose proof was now waiting for that very handoff, and the first
relaxation still waited for a second dead node (seed 224).

### A destination that is unreachable too

Seeds 12299, 15890, 38885 and 43323, the four of 100,000 whose replacement still did not end, had one cause. A node died, its rebuild began on a second
node of the region, and that one crashed before the move was active. The second node is never declared dead, because its partner is.
The placement counts a move in progress as done, so `--force` left the shard on that destination, and the successor got only the log replica.
The move was announced in seed 12299 and still copying in the others. In 38885 and 43323 the successor got another shard instead.

The planner's tests showed two more cases of the kind: a forced drain that gives a share to an unreachable node, and a move of the same shard to an
unreachable node of another region, since a shard has one transition for all regions.

| Option | Verdict |
|---|---|
| Have the scenario force the second node too | Rejected. The operator would have to give up a disk that may return, only to remove another node |
| Let `--force` mark the unreachable destination as dead | Not built. That would rebuild all its shards, without the limits on growth and mass failures |
| Cancel the lost node's moves in the command | Not built. The balancer can choose the same destination again, and a destination can fail later |
| In each planner step, redirect the shards that have a lost member | Chosen. Only the placement changes, and the seals decide as before which pairs are forgotten |

A move in progress is cancelled only after 5 s, so that a leader change or a quick restart discards no copy. An unreachable successor still blocks
its replacement, and is named: the operator chose it, and the other nodes may have no room.

In a variant of the outage that crashes the second node just after the rebuild begins, 23 of 299 seeds failed without the redirection, and 0 of 800 with it.

## Why 100,000 seeds and the verifier missed it

The simulation had the same wrong assumption as the code: that a rebuild is itself a loss of data. To stay within one loss at a time, `listLiveNodes`
told the planner that every node was live while a disk recovered, and `canLoseData` damaged no disk while a dead node held a shard. The production
planner had no such protection, and no seed could reach the case. A directed test even required that the shard become current, and a unit test that the
unvouched seal count. Both now state an accepted loss. Every heal also restarted every node, so no replacement had to end without its node.

The verifier ran each scenario on a recovered cluster. `rebuild` damaged no disk, and `disk-loss-in-split` killed no second node. `mixed` has both,
but lasts 18 s on average, and the rebuild timeout is 20 s.

Both exemptions are gone, and every seventh seed runs a directed outage. The only remaining exemption for a loss starts at the operator's `--force`.
The old rule remains as a planted bug:

| Check | Runs that catch it |
|---|---|
| Random faults, with both exemptions removed | 0 of 1,200 seeds |
| The directed outage, with a split of random length and region | 2 of 200 seeds |
| The same with more writes, and a split that leaves the pair alone with them until the crash | 8 of 200 seeds, first seed 105 |
| `feeddb verify`, scenario `rebuild-after-disk-loss` | 1 of 1, with 37 violations of `freshness` |

Removing the exemptions alone would therefore not have been enough for the 300 seeds of CI. With the fix, 3,000 directed outages pass.
