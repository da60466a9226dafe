# A router that was cut off attracted reads

## Symptom

A client had two routers, and one of them reached no storage node. While the other needed a remote round trip for one dead node, 26% of the client's answers were blank.

## Cause

The clients choose routers by latency. A router that is cut off stays ready, and answers with status 200 and every shard missing, within 7 ms.
So it looked like the fastest router. For the same reason it was the preferred target of hedges, and its blank answer won against the complete one that was still in progress.

## Fix

In all three clients, an answer with missing shards and no hits counts as a read that took its whole deadline, as a refusal does. It ends a hedged read only if the other attempt has no answer either.
Answers that lack some shards and have hits are left alone: waiting for the other attempt would make them late.

That left 2% of the answers blank: the share by which a client finds that a router has recovered. So a blank answer that arrives before the time for a hedge is hedged at once, within the same budget of 4%.

## Tests

`TestCutOffRouterAttractsNoReads` and `TestFailedHedgeDoesNotReplaceTheAnswer` in `client`, and their counterparts in the Python client. The TypeScript client has the first.
