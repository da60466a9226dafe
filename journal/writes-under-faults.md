# Writes under packet loss and other single faults

The aim was a p99 under 300 ms for `eventual` writes, and under 1 s for `immediate` ones. These runs are on six busy cores, which also delay queries.

## Single faults

One run each, with 8 nodes a region, 2,000 queries/s and faults of 10 s. The figures are p99 in the worst region, in ms.

| Scenario | `immediate` | `eventual` |
|---|---|---|
| `slow-disk` | 100 | 155 |
| `pause-node`; its return | 518; 81 | 267; 137 |
| `pause-router` | 75 | 102 |

## 5% packet loss

A call is four messages, each of which waits 200 ms on a quiet connection if it is lost, 600 ms if it is lost twice, and holds up those behind it. So over a tenth of the calls are overdue, and the budget pays for 4%.
Most of it went to calls that one retransmission was about to end. Its last quarter is now kept for those that have taken over 220 ms.

Three alternating runs of `packet-loss` with 16 nodes a region, 1,000 queries/s and 16 s, in the worst region:

| | Before | After |
|---|---|---|
| `eventual`, p99 | 386, 466, 514 | 339, 338, 336 |
| `eventual`, p90 | 237, 197, 240 | 263, 225, 258 |
| `immediate`, p99. They are never hedged | 484, 555, 746 | 658, 577, 264 |

With 32 nodes a region those cores were full. One run of each then gave a p99 of 2.0 and 1.3 s for `eventual` writes, at 2,000 and 1,600 queries/s, and `immediate` ones took up to 2.1 s.

## What stands in the way

**300 ms is missed.** A batch with 31 calls needs each to miss in under 0.03% of cases, and an attempt misses in 10%. That is three further attempts, or about a quarter more calls.
A second connection to each node, as queries have, would end the waits behind a lost packet, and would let an `immediate` write be repeated at home without a fence. It was not built.
