# A relayed counter `set` was applied before its increments

## Found by

Seed 102 of `TestCounterSetsFollowTheirIncrementsUnderFaults`, which by default runs 30.

## Symptom

With the link between b and c cut and messages from a lost, b read a counter below 0, although its shard was not stale.

## Cause

A replica [holds a `set`](counter-set-reads-negative-in-third-region.md) until it has the positions of a witness: a connected member that has reported the `set`, or its origin.
Here a relayed c's `set` before it had committed and reported it, and c was silent. Without a witness b applied the `set` at once, ahead of a's increments.

## Fix

For 1.8 s after a relay of its stream, a `set` without a witness waits for one. The relaying member commits and reports it within that time, unless it fails or its disk stalls.

Waiting without a limit was rejected without being built. If the origin is dead and only its log replica has the `set`, no full replica would ever apply it first.

## Cost

Such a `set` is applied one commit and one report of the relaying member later.

## Test

`TestRelayedCounterSetWaitsForTheReportOfItsRelay` runs that seed, so a change of the timers can make it miss the case. Seeds 100 to 1,199 pass.
