# A counter reads too low while a replica has a `set` and lacks the increments that it cancels

Fixed, except on a replica that has been stale for over 5 s.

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

Open: a replica whose proof is over 10 s old holds nothing, so its stale answers can read too low. A held stream confirms no write, and after a long split
it would be held for most of the merge. Searching that backlog for sets, and fetching again what exceeds the reorder buffer, would also slow a merge that barely meets its 30 s.
By reading, a `set` that was applied in that state can still lack its increments for a moment after the shard has become current, and so can one on a node that has just started.

Three other fixes were rejected without being built:

- A read subtracts no more of a stream than the replica has. A counter has one sum for all streams, and increments can be negative: a replica that lacks a cancelled +5
  has the same state as one that has it and a later -5. The store also adds increments to the indexed total without reading the counter, which needs a linear total.
- The `set` names the positions that it depends on, and replicas apply it after those. That would be complete, but changes the log's format, and one stream's backlog would stall the live writes of another.
- The origin logs the `set` only once every peer has what it subtracts. That adds a round trip, which can exceed the 400 ms of a write
  without `Feeddb-Expires`, and it must still skip a replica that is unreachable or catching up.

## Cost

A node copies each entry of another origin once more, and holds up to 16 MiB of them. In a shard with `set`s, a peer can receive an entry from each full replica.
Messages have a new kind of item. Each request for positions can cause one early message to each other peer.
Each received op that does more than increment is searched for a `set`. A write behind a held `set` waits for another partner or for the fetch, which a lost reply delays by its timeout.

## Test

`TestCounterSetWithoutTokenFollowsConcurrentIncrements`, `TestCounterSetFollowsIncrementsDespiteACutLink` and `TestCounterSetReachesAThirdRegionAfterTheIncrementOfItsToken`.
`TestCounterSetFollowsTheBacklogOfAnOutage` and the seeded `TestCounterSetsFollowTheirIncrementsUnderFaults` cover the hold. Without it 89 of 300 seeds read below 0, and with it none of 2,000.
On a local cluster with eight cuts of 3.2 s, 13 of 6,316 complete answers had a negative counter with 0.3.0, and none of 6,896 now (one run each).
`TestKnownIssueCounterSetPrecedesALongBacklog` shows the open part.
