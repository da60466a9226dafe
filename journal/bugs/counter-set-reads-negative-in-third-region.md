# A counter reads too low while a replica has a `set` and lacks the increments that it cancels

Partly fixed. The rest is open.

## Found by

An independent tester (a model).

## Symptom

A client added 1,000 through region c, and set the counter to 0 through region a with that token. Region b read -1,000 in 5 to 15% of its
answers, with no fault and without `degraded`. The value is right once the increment arrives. Version 0.2.0 does the same.

## Cause

A `set` is logged as an `initial` of its value minus the applied increments. Replicas apply the streams of different origins independently.
Region c pushed the increment to b up to 80 ms late, whereas a pushed the `set` to b at once.

## Fix

A node that is asked for its positions, as by the origin of a `set`, sends its pending pushes to all peers. The increments that precede
the token then arrive first, unless the direct route is slower than the one through the origin. The tester's script now reads no negative value in 6,147.

That attempt does not cover a cut or slow link, a replica that is catching up, a `set` without a recent token (1,131 of 3,459 reads), or increments
that are concurrent with the `set`. Two complete fixes are untried:

- The `set` names the positions that it depends on, and replicas apply it after those. That changes the log's format, and one missing entry would stall another stream.
- The origin logs the `set` only once every peer has what it subtracts. That adds a second round trip, which can exceed the 400 ms of a write
  without `Feeddb-Expires` between distant regions, and lets any slow or unreachable replica block every `set`.

## Cost

Each request for positions can cause one early message to each other peer.

## Test

`TestCounterSetReachesAThirdRegionAfterTheIncrementOfItsToken`, and `TestKnownIssueCounterSetArrivesBeforeItsIncrements` for the open part.
