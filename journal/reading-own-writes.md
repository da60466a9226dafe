# Reading one's own writes

## Problem

An `immediate` write is promised to the region's next query. In four situations an answer lacked it and did not say so:

| Situation | Cause |
|---|---|
| A shard is read from another region | That replica may be behind, and no key of the answer said where a shard came from. [Choosing replicas by their tails](tail-aware-replicas.md) had made this common for searches |
| An overload | The viewer's node and its copy were both late, so the lookup was hedged to another region, whose replication was late for the same reason |
| The write's router is cut off from a node | It took 850 ms of silence, or a refused connection, as proof that the node [serves nobody](bugs/viewer-copy-cut-off-from-one-router.md) |
| The shard or its copy moves | A router fenced only the nodes that it reads itself. A new replica could also inherit a proof from before it joined |

The simulation had exempted the last two.

## Shards from another region

| Option | Verdict |
|---|---|
| Name them stale | Not built. One dead node would degrade every search, and the clients report that as an error. *Stale* also promises a lag of over 5 s |
| Acknowledge once every region has applied the write | Not built. Each write would wait for the farthest region, and for any paused node there |
| Ask both other regions, one of which has logged the write | Not built. It doubles the diverted calls, and neither fits the deadline as often as the nearer one does |
| Never leave the region for a slow node | It gives up the gain of the tails, and a dead node still needs an answer |
| **List them in `remote_shards`, which does not degrade the answer** | Kept |

Reads that usually follow a write leave less often. A lookup goes to another region only if the viewer's node has failed, and then to the nearest one, which is also where its writes go.
Entity reads and queries with `ids` stay with a slow node unless they are overdue.

## A cut link

| Option | Verdict |
|---|---|
| The origin forwards the fence, and waits 850 ms itself | Not built. The first write to a paused node would take 1.3 s |
| A node serves only under a lease from each router | Not built. One dead router would end the service of its region |
| Wait until the silent node is stale | Not built. That takes 5 s |
| **The router pings the node through its partners, and one that gets a reply forwards the fence** | Kept. The partners keep no state, and the two silences run at the same time, so a paused node delays a write no longer than before |

## Moves

A write fences the joining, retired and former replicas of its region too. A router with an old map would not know them, so the origin's reply has the epoch of the shard's layout.
Delaying the new replica's service until it has a proof from after its activation would need no fence. But the shard would then be missing for about a second wherever the other regions are too far.

Without its exemptions the simulation failed at once, in 2 of 600 seeds even with those fences: a replica that was created after a fence had passed it called itself current by a partner's older proof. It now needs one from after its creation.

## What remains

A storage node and one router may be cut off together from the write's router and from all of the node's partners. That router then reads the node without the write, until it is stale after 5 s.
From the other side this looks exactly like a paused node beside a paused router. Closing it means that such writes wait for 5 s.

## Result

| Check | Before | After |
|---|---|---|
| Pages that lacked their hide, with the write's router cut off, on real processes | 15 of 20 | None of 26 |
| Complete feeds with distant regions and one node of 4 killed, at 1,500 queries/s; two alternating runs of 12 s on five shared cores | 99.20, 99.14% | 99.28, 99.18% |
| `immediate` writes in that region, p99 | 362, 357 ms | 371, 367 ms |
| `immediate` writes while a node is added and drained, p99; one run each | 69 ms | 46 ms |

4,000 further seeds with moves, half of them with cut-off routers, had no violation.

**The miss in an overload was not reproduced.** At 75,000 queries/s, none of 16,668 hides was missed with the old rule for lookups, and none of 20,828 with the new one.
Its cause rests on the code, and on the eight misses that were [traced under faults](slow-machines.md#reading-ones-own-write). The gate `own_writes` now prints both routers and `remote_shards`, and still fails for a marked answer.

A stricter rule, under which only a node with a mean delay over 20 ms or 100 ms of silence counts as failed, ended the model's last lookups in another region on slow machines.
But with one slow node of three it left 1,942 answers of six seeds incomplete instead of 94, because the copy's node could not shed its load. It was not kept.

## The gate `visibility`

It failed at the peak with delays of up to 6.6 s, which is the probe's own timeout. At 75,000 queries/s on one machine, the ten slowest probes of two runs took 1.7 to 6.5 s and made 238 queries without success.
237 of those were refused or failed otherwise, and one was incomplete. None was answered without the write, and none was stale.

So the probe measured refusals. It asked one router of each region, and backed off to 0.6 s. It now asks the region's next router after 10 ms, as a client would, and still counts that time.
In one run at 62,000 queries/s, of which a third were refused, one probe took over 1 s, and the gate passed.
