# Choosing replicas by their tails

## Problem

On [shared machines](full-size-2.md), nine in ten replies of a scatter arrived within 13 ms, and the last after 30. The hedge budget was empty, and about a tenth of the scatters were incomplete at a quarter of the peak.
Routers compared replicas by their mean delay, and moved under one node of 64: a machine that is paused for half of the time still beats a round trip of 12 ms on average.

## Is the tail predictable?

Twelve routers sent searches with a deadline of 199 ms, so that few calls were hedged, and recorded every call. A replay ranked the nodes by the squares of their earlier delays beyond each search's median.
At the peak, this share of the searches had a reply over 20 ms after the median one:

| Worst nodes left out, of 64 | 0 | 3 | 6 | 12 | 20 |
|---|---|---|---|---|---|
| Searches | 74% | 52% | 35% | 20% | 10% |

A second replay replaced a node by another one plus the round trip, if K times its deviation was 4 ms above that alternative's. The figures are the nodes moved, and the searches whose last reply was over 33 ms after the median:

| K | None | 2 | 3 | 4 | 6 |
|---|---|---|---|---|---|
| Round trip of 12 ms | 0; 39% | 5.0; 14% | 7.6; 12% | 9.5; 12% | 12; 12% |
| 22 ms | 0; 39% | 2.3; 24% | 4.5; 20% | 6.3; 19% | 9.0; 20% |

A memory of 2 s was as good as 5, and better than 15. So the rule is the mean plus four deviations over 2 s.

## Three corrections from the model

- Squares of the whole delay kept calls away for seconds after a node with a constant delay had recovered. They now count only what exceeds the node's own mean.
- One stall of 200 ms predicts no other, but moved calls. Timeouts, and replies after 50 ms, no longer count.
- A remote replica that had taken over a stalled node's calls lost them to a region 32 ms away, which broke the bound of `node-stalls` by two feeds. Neither the home replica nor one beyond 25 ms is an alternative now.
  Ignoring the backlog after a stall, and capping the mean, were wrong guesses at that cause. The runs on 204 machines preceded this correction.

In the model, with 5 of 64 nodes paused for half of the time and 8 for a fifth, complete scatters rose from 64–75% to 94–97% with a round trip of 12 ms, and from 63–69% to 88–91% with 22 ms (three seeds, after the first correction only).
Over 18 seeds, four single faults changed by at most 0.06 points.

Ten nodes called one by one would more than double a router's socket writes. So from two moved nodes on, a batch sends frames to other regions too, and those calls wait for it.

## On 204 machines

Routers changed their variant every 8 s by the clock, and the first 2 s of each period were left out. Each figure is the share of answers that were incomplete or refused, over all routers, for 2 to 5 periods.
The hosts' load moved these figures between periods by more than most variants did.

| Variant | 30,000 queries/s, first trial | 60,000 | 30,000, last trial |
|---|---|---|---|
| Mean delays only | 5.4% | 17.7% | 1.9% (1.2 to 3.0) |
| **Tails** | 4.1% | 15.0% | **0.9% (0.5 to 1.9)** |
| And hedges up to 25 ms of queue delay instead of 13 | 3.9% | 14.7% | |
| And scatters up to 22 ms | 4.5% | 16.9% | |
| And batches of 8 ms | 3.7% | | |
| The same with batches of 16 ms, and all nodes in frames | 2.5% | | |
| Tails, and a hedge for the last 5% of the shards whatever the queue delay | | | 1.9% |
| That, with hedges timed by the 75th percentile | | | 1.4% |

The column for 60,000 and the last one already have the long batches. At 60,000, region b had healthy routers, and there the tails gave 2.6% instead of 8.3%.
At the client, good answers rose from 66.5 to 70.9% at 60,000, and from 94.2 to 95.0% in the last trial.

| Kept | Why |
|---|---|
| Tails | They won in all three trials |
| Long batches beside slow nodes once half of a region's routers together are busy | 5,000 socket writes a second instead of 7,800, and 0.90 router cores instead of 1.09. Packets cost more here than the wait |
| A hedge's budget is checked before its replica is chosen, and a router's clock is updated at most every 0.5 ms for each node | They were 13% of a router's profile. Neither was timed alone |

The thresholds stay. The hedge for the last shards is in the commit "Hedge the last calls of a wide scatter", and was removed: the budget was empty in any case.

## What it costs

A shard that is read from another region has no read-your-writes, and this rule sends more searches there. Viewers' lookups go to the [viewer copy](../docs/internals/viewer-copy.md) instead.
A router with few calls, or a region with under 8 nodes, never applies the rule.
