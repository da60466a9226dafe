# A counter reads too low while a replica has a `set` and lacks the increments that it cancels

Fixed, except on a replica that is catching up.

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

Open: a replica that must fetch entries, as after an outage, lost messages or a long delay, can still apply the `set` first.
A cut link leaves a short window too, because relayed entries queue behind fetched ones that are not applied yet. Nodes of 0.2.0 take no part in relaying.

Three other fixes were rejected without being built:

- A read subtracts no more of a stream than the replica has. A counter has one sum for all streams, and increments can be negative: a replica that lacks a cancelled +5
  has the same state as one that has it and a later -5. The store also adds increments to the indexed total without reading the counter, which needs a linear total.
- The `set` names the positions that it depends on, and replicas apply it after those. That would be complete, but changes the log's format, and one stream's backlog would stall the live writes of another.
- The origin logs the `set` only once every peer has what it subtracts. That adds a round trip, which can exceed the 400 ms of a write
  without `Feeddb-Expires`, and it must still skip a replica that is unreachable or catching up.

## Cost

A node copies each entry of another origin once more, and holds up to 16 MiB of them. In a shard with `set`s, a peer can receive an entry from each full replica.
Messages have a new kind of item. Each request for positions can cause one early message to each other peer.

## Test

`TestCounterSetWithoutTokenFollowsConcurrentIncrements`, `TestCounterSetFollowsIncrementsDespiteACutLink` and `TestCounterSetReachesAThirdRegionAfterTheIncrementOfItsToken`.
`TestKnownIssueCounterSetPrecedesBacklog` shows the open part.
