# How clients choose a router

## Problem

Clients rotated over their routers, and left one only when it failed. In the scenario `slow-machines`, one of a region's two routers is paused for 40% of the time and stays ready.
It got half of the queries, and nearly all late answers were late in a router.

## Options

| Option | Verdict |
|---|---|
| Take a slow router out, by `/readyz` or a breaker | Not built. Every client would leave it at once, overload the other, and return at once |
| The lowest product of latency and requests in flight, as in Finagle | Not built. Requests in flight are rate times latency, so shares follow the inverse square of latency: a router that is twice as slow keeps a fifth |
| Smooth weighted rotation, as in nginx | Not built. A router keeps the credit that it earned before a pause, so one more request goes to it, and a write would wait there for 15 s |
| Weights by the fourth power of the ratio of latencies, times the selections since a router's last one | **Kept.** Only the current weight matters, and equal weights give a plain rotation |

A router's latency is the root mean square of its reads over about 2 s, so that its slowest ones count most. A paused router sends no samples, so the time for which it has owed a response counts instead, if that is longer.
That also serves a client that only writes. A quick refusal would make a router look fast, so it counts as the whole deadline.

A read is hedged after 40% of its deadline. A percentile of recent reads was rejected, because a client that mixes feeds with long queries would spend its budget on the long ones.
The slower attempt runs on: cancelling it would close an HTTP/1.1 connection, and a TLS handshake costs as much as ten queries.

Python's client blocks, and a thread for each read would add two handoffs of the interpreter's lock. It waits on the socket instead, and starts threads only for an overdue read or a new connection.

## Result

`slow-machines` at 12,000 queries/s with 32 nodes a region and 500,000 items, 12 s, on one 32-core machine. Three alternating runs of `2eadcfb` and of this change alone; the median, and the range.

| | Before | After |
|---|---|---|
| Good answers | 90.3% (90.1 to 90.6) | 96.1% (96.1 to 96.6) |
| Refused, of 144,000 | 11,830 (11,579 to 11,846) | 4,158 (3,559 to 4,163) |
| Late | 739 (533 to 982) | 131 (126 to 189) |
| p99.9 | 82 ms (76 to 83) | 60 ms (59 to 62) |
| Hedged reads | | 3.4% |

The choice and the hedge were not measured apart. In the following phase without pauses, at most 0.01% of the reads were hedged and the cost was the same.
In a seeded simulation of two queues, neither of which can take the whole load, the slow one's share stays within 10 points from second to second, and returns to half once it recovers.
