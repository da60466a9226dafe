# A drained router of an old version lost increments and answered wrongly

## Found by

An independent tester (a model).

## Symptom

A router of 0.1.0 was drained to finish an upgrade, and booted later. It acknowledged an increment of a decayed counter that never counted, and showed that counter as 2.96e+150.

## Cause

Only `node add` checked a node's op format. Storage nodes served any caller, and logged a plain increment for a decayed counter.

## Fix

The handshake states the op format, and a node refuses every call from a peer whose format is below the catalog's. Polls and handoffs are exempt, so a drained storage node still learns of its removal and hands off its writes.
The two releases state no format, so they count as format 2, and 0.1.0 is recognized by its queries. The origin also refuses a change whose kind does not match its field.

A second tester (a model) found that a refused member still answered reports, so the status and `safe-to-stop` counted it. Its replies are now errors too (`TestRaisedOpFormatDiscardsRepliesOfLegacyPeers`).

## Cost

A few comparisons for each frame and each change. A node that is too old gets no first state, so a router on an empty directory never becomes ready (`TestOutdatedNodeGetsNoFirstState`).
With a saved state, the old router's own `/readyz` still answers 200, but its writes get 503 and it gives no complete answer.
No peer can change that: the released code becomes ready after 5 s even if no peer answers, and never withdraws readiness. No test shows it, because CI has only the data of the releases, not their binaries.

## Test

`TestRaisedOpFormatRestrictsOutdatedCallers` and `TestOriginRefusesChangeOfTheWrongKindForItsField`.
