# Batches of reads on a clock

## Problem

A region of 32 nodes cost far more than one of 3, because cost followed routers x nodes x batches. With 50 ms rounds of writes, at 39,000 queries/s,
the read connections took 34% of the storage nodes' CPU and the Go scheduler another 9%. The searches among them took 9%.

- Each router paced its own batches, 9 ms apart, so two routers woke a node twice as often as one.
- A query waited only once. A feed that the top tier did not prove had already waited for its lookup, so it called all 32 nodes alone. If 2% of the feeds
  are unproven, that is more socket writes than all batches together.

## Designs

| Option | Verdict |
|---|---|
| Batches at multiples of an interval on the wall clock | Kept. It needs no message between routers, and no new frame, so 0.3.0 nodes gain too |
| A phase for each node, with the transport holding each call until then | Not built. It spreads the router's work evenly, but a search waits for the last phase, and a replica and a lane would be chosen up to an interval before they are used |
| One frame for all calls of a batch | Not built. The frames of a batch already share one write and one TLS record. A shared reply would wait for the batch's longest search or disk read |
| A node that polls on the clock instead of being woken | Not built. Two batches that arrive within half a millisecond find warm caches anyway |
| A second wait for an unproven feed, before its calls to all nodes | Kept |
| Batches of 1 ms below 8 nodes | Not committed. The event loop's rounds of 0.75 ms do the same |
| Waiting from 0.67 calls for each node and batch, as before | On a clock even a lone query waits. At 83 queries/s with paused nodes, the model then completed 99.89% instead of 99.9%. Now 1.5 |
| A round of the event loop that lasts until all reads of a batch have sent their calls (6651ebc, removed in 4bb59cc) | In an overload every round took 5 ms, and a read needs five. The median answer took 81 ms, in a run that also had [a wrong signal for admission](admission-signals.md) |

## The interval

10 ms would coincide with the rounds of writes, but it cost answers under faults. Complete answers in the model of `routing`, as means of six seeds:

| Fault | Paced, 9 ms | Clock, 10 ms | Clock, 8 ms |
|---|---|---|---|
| 5% packet loss | 93.2% | 93.6% | 94.3% |
| 1% of calls stall | 99.71% | 99.60% | 99.87% |
| A paused node | 99.84% | 99.69% | 99.84% |

## An offset for each region

A local cluster has nodes of all regions on each core, and all woke together. One run each, with 32 nodes a region and 1 million items on 32 cores:

| Queries/s | Variant | Storage cores | Their wait for a core, s/s | A lookup on its node, median in ms | Good |
|---|---|---|---|---|---|
| 39,000 | One phase | 9.1 | 16.9 | 0.88 | 84.8% |
| | An offset for each region | 8.7 | 12.4 | 0.66 | 91.8% |
| | Also a time slice of 3 ms for storage nodes | 8.6 | 13.9 | 0.71 | 88.7% |
| 30,000 | One phase | 8.1 | 15.9 | 0.71 | 97.3% |
| | Offsets and the longer slice | 7.7 | 10.4 | 0.51 | 98.1% |

The offset was kept, and the time slice was not. Regions on separate machines neither gain nor lose.

**The gain of the clock alone was not measured on real processes.** The runs before it were overloaded, and refused different shares of their searches.
