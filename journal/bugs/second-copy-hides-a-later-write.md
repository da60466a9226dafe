# A second copy of an op hides a later write until the first copy arrives

Not fixed.

## Symptom

Region a was cut off for 0.9 s. It acknowledged an `eventual` write of a field, and region b then acknowledged an `immediate` one, which had the first one's token as `after`.
At the heal, one answer in b had the first value again, and named no shard. The next one, 47 ms later, was right. The [check of the promises](../promises-0.4.0.md) has the frequency.

## Cause

The client sent each op once. The timing points to the router's hedge of the overdue `eventual` call: it waited in the cut link, and reached b before the log entry of the first copy did.
b cannot know that it is a second copy, so it has a [provisional stamp](../../docs/data-model.md#resent-ops) until that entry arrives. A client's own resend has the same effect.
The manual said that such answers are marked stale, which holds only once the first copy is 5 s old. The final state is right.

## Options

| Option | Why it was not built |
|---|---|
| Hedge only increments | Signals also add to sets, so few calls could be hedged. A client's resend would remain |
| Give a hedge a short expiry, and return that as the token | The next write of each such client would wait for the clocks to pass it, and a clock that is ahead would refuse all hedges |
| Hedge other ops than increments only to a node that has answered a probe since the overdue call was sent | It adds a round trip to those hedges, whose cost was not measured. It is the next to try: all three observed cases followed a slow `eventual` write during a cut |
| Compare every op with the other replicas' writes first | A split would stop writes |

## Test

`TestKnownIssueSecondCopyHidesALaterWriteUntilTheFirstArrives`.
