# A counter reads too low while a replica has a `set` and lacks the increments that it cancels

Fixed, except on a stale replica whose node merges a long backlog.

## Found by

An independent tester (a model).

## Symptom

A client added 1,000 through region c, and set the counter to 0 through region a with that token. Region b read -1,000 in 5 to 15% of its
answers, with no fault and without `degraded`. The value is right once the increment arrives. Version 0.2.0 does the same.

## Cause

A `set` is logged as an `initial` of its value minus the applied increments. Replicas apply the streams of different origins independently.
Region c pushed the increment to b up to 80 ms late, whereas a pushed the `set` to b at once.

## Fix

First, a node that is asked for its positions, as by the origin of a `set`, sends its pending pushes to all peers.
That covered neither a `set` without a recent token, nor concurrent increments, nor a cut link.

Now a full replica also keeps the entries of other origins in memory until its reachable peers report them, and pushes the unreported ones ahead of a `set`.
Without tokens, the tester's script read 2,533 negative values in 5,175 before. It now reads none in 3,654, and none in 4,278 with the link from b to c cut.

A replica that had to fetch entries, as after an outage or lost messages, could still apply the `set` first, in an answer that was not degraded.
It now holds the stream before the `set` until it has the positions of a member that has the `set` (`replication/setorder.go`). No format changes: the positions are those
of the heartbeats, which now accompany each `set`, and timestamps break the cycles that their excess creates. Packs with a held `set` are unpacked.

At first a replica whose proof was over 10 s old held nothing, because its backlog might be long. That included every replica while a region was down, and a return after 12 s with one missed write.
Three other rules were measured on real processes, on two cores. Region c was cut off, while a and b took increments with one or two sets in 1,000 ops. After the heal, c was queried until it was current.

| A stale replica holds sets | Missed ops, shards | Merge, s | Fetched, MB | Answers with a negative counter |
|---|---|---|---|---|
| Never | 1,500,000, 6 | 0.6 | 20 | 18 of 74 |
| Always | 1,500,000, 6 | 24.2 | 1,295 | 0 of 2,746 |
| If its shard lacks up to 65,536 entries | 1,200,000, 32 | 4.3 | 146 | 20 of 389 |
| **If its node lacks up to 65,536** | 1,200,000, 32 | 1.2 | 16 | 30 of 98 |
| Never, three runs | 60,000, 6 | 0.3 each | | 0 of 40, 1 of 31, 2 of 39 |
| **If its node lacks up to 65,536**, three runs alternating with those | 60,000, 6 | 0.4 to 0.5 | | 0 of 50, 0 of 57, 0 of 41 |

The first four rows are one run each. Always holding is the complete fix, and is the chosen rule with `hasLongBacklog` never set. But two streams with sets wait for each other at every set,
their packs are unpacked, and the reorder buffer overflows, so each entry was fetched 50 times. An unlimited buffer would not save the promised 30 s either: entry by entry, a 10-minute split [took 109 s](../packs.md).
The limit for each shard, in the commit "Try holding counter sets on stale replicas by each shard's backlog", overflowed in the same way, because all shards share that buffer.
The chosen limit is what one fetch returns. A node also stops holding once it has been catching up for 10 s, because a held stream confirms no write.

Open: beyond either limit, stale answers can read too low. A complete fix that keeps the packs would log and apply the stream, and defer only the `set`'s change of its counter.
Checkpoints, snapshots, readers and top tiers would all have to carry the deferred changes, so it was not built.
By reading, a `set` that was applied without a hold can still lack its increments for a moment after the shard has become current.

Three other fixes were rejected without being built:

- A read subtracts no more of a stream than the replica has. A counter has one sum for all streams, and increments can be negative: a replica that lacks a cancelled +5
  has the same state as one that has it and a later -5. The store also adds increments to the indexed total without reading the counter, which needs a linear total.
- The `set` names the positions that it depends on, and replicas apply it after those. That would be complete, but changes the log's format, and one stream's backlog would stall the live writes of another.
- The origin logs the `set` only once every peer has what it subtracts. That adds a round trip, which can exceed the 400 ms of a write
  without `Feeddb-Expires`, and it must still skip a replica that is unreachable or catching up.

## Cost

A node copies each entry of another origin once more, and holds up to 16 MiB of them. In a shard with `set`s, a peer can receive an entry from each full replica.
Messages have a new kind of item. Each request for positions can cause one early message to each other peer.
Each received op that does more than increment is searched for a `set`, and so are a pack's templates, except in a long merge. A write behind a held `set` waits for another partner or for the fetch, which a lost reply delays by its timeout.

## Test

`TestCounterSetWithoutTokenFollowsConcurrentIncrements`, `TestCounterSetFollowsIncrementsDespiteACutLink` and `TestCounterSetReachesAThirdRegionAfterTheIncrementOfItsToken`.
`TestCounterSetFollowsTheBacklogOfAnOutage` and the seeded `TestCounterSetsFollowTheirIncrementsUnderFaults` cover the hold. Without it 89 of 300 seeds read below 0, and with it none of 2,000.
On a local cluster with eight cuts of 3.2 s, 13 of 6,316 complete answers had a negative counter with 0.3.0, and none of 6,896 now (one run each).
`TestCounterSetsFollowTheirIncrementsOnStaleReplicas` isolates a replica for 12 s, and checks stale replicas too: 7 of 60 seeds fail with the first rule, and none now. `TestKnownIssueCounterSetPrecedesALongBacklog` shows the open part.
