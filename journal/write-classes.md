# Two classes of write

## Problem

With 32 storage nodes a region on one 32-core machine, storage nodes took 13 cores at any rate from 12,000 to 60,000 queries/s. [Rounds of 9 ms](write-rounds.md) were the longest
that the write gate allowed, and a round costs a node about 500 us however few ops it holds. Every batch also waited for both routers' top tiers at each of its 31 nodes,
which made each round four messages longer. Nearly all of those ops are signals from a queue, whose sender never reads them back.

## Options

The fixed cores are from a fitted model, at 300,000 ops/s with 32, 128 and 256 nodes a region.

| Option | Fixed cores | Result |
|---|---|---|
| Rounds of 9 ms for all | 7.4, 28, 49 | The starting point |
| A few nodes log whole batches for their region | 1.6, 3.1, 5.2 | Not built. About 3,000 more lines, and every proof would depend on those nodes |
| Only increments wait | 6.5, 14, 19 | Not built. The other 14% of ops still start 96% of the rounds |
| Acknowledge through the region's log replica | 3.9, 15, 29 | Not built. Losing a region would lose acknowledged writes |
| The origin stamps at once, and delays its push | As the next | Not built. An immediate write behind it in the stream would wait too, or end the delay. The simulation plants it as a bug |
| **The client marks a batch `eventual`, and the router holds it** | 1.6, 6.4, 13 with 50 ms | Chosen. Stamps, floors, proofs and disk formats do not change |

## The design

- **80 ms, in eight phases.** The API allows 100, and the gate is the round trip plus 150. A batch touches nearly every node, so with several phases it waits nearly the
  whole interval. With one phase all 96 nodes would apply 80 ms of writes at the same instant, ahead of the queries. Small regions have 20 ms, since their rounds are large.
- **A round needs four expected calls, not two.** A closed-loop consumer with two batches in flight would otherwise enter rounds, and then stay in them at a seventh of its rate.
- **One task sends all frames.** Each batch's task would otherwise wake once for each phase and once for each reply. It now wakes for its last outcome, or a failure.
- **A frame is dated at its round,** not when it leaves. The origin's 400 ms then cover a router that pauses with a full queue, so a call that its batch has given up is never stamped.
  Lateness is judged as of the batch's last round, and the client's connection is checked again when the frame leaves.
- **A frame has one reply.** Late ops and counter sets wait for other replicas, so they get frames of their own.
- **A lease names its collections.** They are added before the update that first reads them. A hide on a collection that no router ranks then waits for no router.
  The gate for readers stayed separate: it counts batches of an outbox, not times, and merging the two would have removed no logic.

## Each change by itself

Three alternating runs on 32 cores, with 32 nodes a region and TLS. Only the rows of one comparison share a host.

| Change | Load | Before | After |
|---|---|---|---|
| Rounds, frames and leases by collection (74ea8a9) | 60,000 queries/s, 2 million items | Storage cores 10.0, 10.1, 10.1 | 6.4, 5.9, 6.2 |
| Top tier updates every 256 ms instead of 100, and lazy commits after 100 ms instead of 50 | 60,000 queries/s, 1 million items | Storage cores 10.7, 9.2, 9.3; good 6, 42, 37% | 9.3, 8.7, 9.0; good 34, 50, 48% |

In the first comparison both versions collapsed, for the reason in the next section, so it understates both costs. In the second, the host was disturbed during the first pair, and the routers were the limit.
The longer interval had a cost that these runs hid: all nodes' updates arrived together, and delayed a router by over 12 ms each time. Each node now has a period of its own.

The smaller changes were measured as shares of a storage node's profile, with the peak's writes per node and almost no queries, on a busy machine. Applying the entries is the unit.

| Change | Before | After |
|---|---|---|
| A table of members that can be prefetched, instead of a Go map | Reading the changes for two top tiers: 0.48 | 0.22 |
| No allocation in the search for counter sets | All allocation: 0.27 | 0.15, with a checkpoint in the profile |

## The pacer made the overload permanent

At 60,000 queries/s the routers refused 74% of the queries, and writes waited 14 s while 13 cores were idle. Writers were guaranteed their usual rate, or 1,000 bytes for each *answered* query.
A router that starts under load knows no usual rate, and does not learn one while writers wait. So the writes got a quarter of their share, and their backlog opened ever more connections.

| Option | Result |
|---|---|
| Learn the usual rate during a backlog too | Not built. An import would raise its own guarantee by 15% at each step |
| **Count refused queries too** | Chosen. Write p99 at the same load fell to 0.3 to 0.5 s, together with a fix of the generator's dials. If writes double along with the queries, they now take their full share from the answers |

The clients' attempts expire after a second. Behind a longer queue, each batch that the pacer admitted had expired, and three origins refused it in turn, so the queue could not drain.
A batch now leaves the queue 200 ms before its expiry, without using the rate, and an expired one does not fail over.
In one run each of `write-burst` at 2,000 queries/s on five busy cores, that took the resent batches from 493 to 95, and write p99 from 1.3 to 0.7 s.

A single hide also waited behind every paced batch, for up to half a second after one large one. One write of up to 512 bytes for each query now passes.

## The simulation

No simulation ran `routing.Write`, although it decides what may be sent twice. Routed seeds now run it with the queue and the frames, and add ops without an `op_id`, for which the failover rules matter most.
5,000 seeds found no violation. Each planted bug was caught within 22 seeds:

| Bug | Check |
|---|---|
| Merged requests share an expiry | expiry |
| A failure index shifts | durability |
| The wait moves to after stamping | push delay. It breaks no safety check, so the first 1.5 s of a run have no fault, and bound the time from a stamp to its push |
| The connection is checked only before the wait | abandonment |
| A refusal is reported after an unknown outcome | refusal |
| Every op fails over | write order |
| A collection's first rule is missed | read-your-writes, in the top tier's simulation |

One planted bug survived 5,000 seeds, and is not in the list: a failover that ignores the first origin's timestamp. Our guess is that the runs rarely have an origin with a fast clock that
reports `unknown` for an op without an `op_id`, followed by another write within its lead.

## What stands in the way

**The gate for `immediate` writes is missed with 32 nodes a region on one machine,** at 40,000 queries/s and in `immediate-writes` at 12,000. The limit in region a is 32 ms.

| `immediate-writes`, 12,000 queries/s, 1 million items, 8 s | Write p50 / p99 in region a | Storage cores | Good |
|---|---|---|---|
| Routers on 12 cores of their own, rounds from 2 calls (two quiet runs) | 24 / 46, 24 / 46 | 10.2, 10.5 | 100% |
| Rounds from 1.2 calls, with the lazier updates and commits. Not kept | 28 / 39, 28 / 46, 30 / 51 | 9.4, 8.8, 10.0 | 99.9% |
| Rounds from 2.7 calls, so none, and routers that may use the storage cores. Not kept; one quiet run on another host | 29 / 62 | 11.3 | 100% |

Without rounds, 96 nodes take 70% of their 15 cores, and a batch waits for the slowest of 31 chains of seven wakeups each. Their threads together waited 32 to 42 s a second for a core.
With rounds, the wait for them uses 9 of the gate's 20 ms. On a machine with spare cores, two nodes a region at the peak's load per node had a p99 of 23 to 33 ms.

**A top tier that is loading delays `immediate` writes on its collection by 100 ms or more.** A log of slow writes showed that nearly all of their time was spent waiting for the routers,
which apply large updates in turn. Loading lasts about 5 s, so a short warm-up leaves it in a measurement. The commit "Keep a top tier's load from delaying immediate writes" made the steps
of a load smaller while writes waited, and skipped one for a write's own update. It lost, and was removed. Three alternating runs of `immediate-writes` at 12,000 queries/s, 8 s for each phase:

| | Write p99 in region a while loading | Good while loading | Write p99 afterwards | Good/s per core afterwards |
|---|---|---|---|---|
| Kept | 128, 157, 569 ms | 99.4, 99.3, 97.0% | 64, 52, 44 ms | 731, 717, 769 |
| Smaller steps | 189, 162, 284 ms | 95.5, 97.1, 96.0% | 48, 50, 48 ms | 738, 718, 771 |

So the size of a step is not the cause. Our next guess is the router's index builds during the load, which was not tested.

A storage node's profile under the peak's writes alone, in steady state, on a busy machine, before the last two changes:

| Part | Share |
|---|---|
| Applying entries, with the index | 19% |
| Top tiers: reading changes 11%, loading rules again 6% | 17% |
| Going to sleep and waking: the Go scheduler 12%, its monitor 3%, the event loop 3% | 18% |
| Sockets and TLS | 13% |
| Commits | 6% |
| Admitting writes and receiving pushes | 9% |
| Checkpoints | 2%. The first one after an import, which saves the viewers' sets, takes 0.8 s of CPU |

- No part is left whose removal would save a fifth. Rounds are now the smaller source of wakeups: a node has 12.5 a second, and takes part in about 31 single `immediate` writes.
  Each of those needs two commits and about ten wakeups, two of them for the injected network delay. A node of region a, the nearest partner of both others, commits 68 times a second.
- The router's whole write path is 3% of its profile, so its parser and its calls were left as they are.

| Considered and not built | Estimated share of a node's write cost | Why not |
|---|---|---|
| A partner delays the commit of an eventual round by 20 ms, to share one with a single write | 3% | It needs a new message format, and another timer for overdue writes |
| `O_DSYNC` for the log, so that a commit is one request again | 2%, and one wakeup of seven | A sandbox that ignores `RWF_DSYNC` has already lost data, and this flag could not be tested there |
| Ticks on the event loop, and Pebble without its periodic timer | 3% | See [idle-cpu.md](idle-cpu.md) |
| Combining a hot item's increments within a round | 1% | The repeats are the cheap ones, because they hit the cache |
