# An abandoned increment survived a counter `set` that had its expiry as `after`

## Found by

An independent tester (a model).

## Symptom

A plain HTTP client gave up on an increment of 5, and set the counter to 0 in another region, with the attempt's expiry as `after`.
If the attempt arrived at about the same time, the counter ended at 5. It took no fault.

## Cause

The origin of a `set` asks the other full replicas for their positions, and applies up to those. That left three gaps:

- The origin observed the token only when it stamped the `set`, so a peer that had answered still admitted the attempt.
- The wait could start before the token was due.
- Positions omit entries that are stamped and not yet committed, at a peer or at the origin itself.

## Fix

The origin observes the token before it asks, so the request's clock expires the attempt at the peer. A write whose token is not due
is refused at once, and the router repeats it. The answer carries all of the peer's pending pushes. The origin applies those, and its own earlier entries.
Observing the token alone would have left the third gap. No format changes.

A push could also be lost while its entry stayed uncommitted. The message that recovers the session now repeats the sender's uncommitted entries, after
the entries that it relays. Sending only their positions was rejected: they cannot be fetched, so a stalled disk would block the `set`s of other regions.

Another tester (a model) showed that the increment also survives if the link between the two origins is cut, because the barrier skips a silent peer. That is open.

Waiting for the silent peer too was tried. It closes the gap, but the origin cannot tell a cut link from a dead node: with one replica down, a `set` with a recent token was refused
(`TestCounterSetCancelsIncrementThatPrecedesItsToken`), and the clients send a token with every write. The change was dropped. Two other designs were not built:

- The origin asks a third replica to run the barrier for it. That covers one cut link, at a further round trip for each `set` while any node is down, and leaves the split and the origin that is catching up.
- The `set` cancels every increment stamped before its token, whenever it arrives. A counter would need its increments by time, or the origin a durable list of its sets to correct.
  A `set` in a split would also begin to erase acknowledged increments of the other side.

## Cost

A `set` can wait for one more local commit. A request for positions can send a push up to 2 ms early.
By reading, an uncommitted entry is also missed if the origin has discarded its push, as when the reorder buffer expires.
After a lost message, a node sends its uncommitted entries, at most two batches, once more.

## Test

`TestCounterSetCancelsAbandonedIncrementThatExpiresAtItsToken` and `TestAnswerToABarrierCarriesEveryPush`.
For the lost push, `TestCounterSetAwaitsAnUncommittedEntryWhosePushIsLost` and `TestRepeatedPushFollowsTheRelayedEntries`.
`TestKnownIssueCounterSetMissesAnEntryBehindACutLink` shows the cut link.
