# Control from one queue delay

## Problem

Routers judged congestion by a vote of the nodes, and corrected that verdict with ten more rules. With the top tier, a feed makes one call and a search 32,
but admission refused both alike. Hedges and relays also changed policy at 25 nodes. The aim was half of the mechanisms and constants, and no late or blank answer under faults.
**Both are missed.** Of 39 mechanisms, 20 went and 9 came. The constants of those files fell from 97 to 82. [Performance](performance-0.3.0.md#faults) has the scenarios.

## Each mechanism off in turn

381c2c6 has a switch for each: `ROUTING_ABLATION=pressure go test ./internal/router/routing -run Seventy -v`. That runs 13 faults on a simulated clock,
with one seed and 2,000 to 5,700 queries each. **Differences under about 2 points are noise, and under 10 for the slow node.** The switches were not run on real processes,
and the write pacer and the limit on bulk queries had none. Percentages are complete answers, with the mechanism and then without.

| Mechanism | Without it | Decision |
|---|---|---|
| Vote of the nodes | Overload: 0 to 47 blank | Replaced by the queue delay |
| Pressure, which tightened the limit | Overload: 51 to 39% | Replaced by the limit's own feedback |
| Allowance for stalled reads; memory of congestion | Overload: 51 to 45%; to 46% | The same |
| Refusing scattered reads once they are half of all | Flood: 32 to 17% of the feeds | Replaced by a second limit |
| Severity; timeouts as a queue; abandoned reads; overdue allowance; mean delay; half of the nodes delayed | Noise | Removed |
| P97 of delays, for hedges | Overload: 51 to 45% | Replaced by a fixed share of the time left |
| Urgent remote hedge; hedge after few successors; second wait before a hedge | Paused node: at most 99.90 to 99.65% | Removed |
| Longer silence under congestion | Noise | Now follows the queue delay |
| Early finish of stalled reads; setback of slow starts; slack for a second round trip | Noise | Removed |
| Relaying every remote lookup from 25 nodes | Killed node: 100 to 99.3% | Removed. Reads that the tier may prove wait longer for their lists instead |
| Relays | The same | Kept for other reads, at any size |
| Lanes; their window | Packet loss: 90 to 69%; to 86% | Kept |
| Passing over silent nodes | One of three paused: 99.9 to 92.8% | Kept, and extended to nodes that are far behind |
| Breaker for slowness | One of three slow: 93 to 63% | Kept |
| Recovering the router's lost time | Router pauses: 17 to 32 blank | Kept |
| Overdraft for essential hedges | Paused node: 99.9 to 99.2%, but stalls **rose** from 93.8 to 98.3% | Kept only for calls that have stalled |
| No hedges in an overload | Overload: 0.4 to 4.4% extra calls | Kept for calls that may be only queued |
| Growing hold time; postponed slow start; timer delay; charge for discarded calls; lane probes; call backlog; long silence; early remote hedge; spreading over regions; early fallback; raised limit | Noise | Kept. They serve cases that these faults lack, such as flapping, `far` regions and unproven feeds |

## The new design in that simulation

[Routing](../docs/internals/routing.md) has its rules.

| Fault | Before | After |
|---|---|---|
| Twice the capacity: all answers; feeds | 51%; 51% | 91%; 99.9% |
| Ten times the unprovable queries: feeds; blank answers | 32%; 37 | 100%; 0 |
| One node 55 ms behind | 84.1% | 98.7% |
| 1% of calls stall, 64 busy nodes | 93.8% | 99.8% |
| 5% packet loss | 89.6% | 92.4% |
| A killed node | 100% | 99.8% |

The test's bounds were set just below these results, so they detect regressions and are not the targets.

| Step that failed | Why |
|---|---|
| The median as the signal | A read waits for its slowest call. With unfair queues, 43% of the admitted reads were incomplete |
| Twice the 60th percentile as its cap | One slow node of three caused refusals |
| Ignoring timeouts of overtaken calls | With 40% of the calls passing the queue, a third of the answers were blank |
| Cutting a limit to its use at once | Poisson bursts at 70% of the capacity were refused |
| Finishing a fixed 5 ms early, instead of by the timers' delay | It gives up replies that a punctual router can use |

The pacer's tests changed with its signal: a busy region is now 3 ms of queue delay instead of 10 ms of P97, and a router needs a second, not 0.1 s, to show that it has stopped pacing.

## On real processes

Single runs of 4 s at 17,000 queries/s, with 32 nodes a region, unless stated. Hosts differed, and storage nodes became cheaper in the same period.

| Fault | Cause | Change |
|---|---|---|
| After a kill, every feed called one remote node for half a second | The failed subscription kept its shards during its retry delay | The delay applies only to the same source. The shards are now away for 25 to 80 ms |
| A split left 8,852 answers incomplete and 9,850 refused | The home region is seen to be stale at once, and others only at their next probe, so reads and tier sources moved there | A lagging remote replica does not count as current: 2,220 and 1,565 |
| A cold tier gave no good answer for 4 s | Scattered reads were barely limited | Their own limit: 88% good |

### Side by side on a busy host

Three alternating runs of the parent of 3cae0ea and of 6db4bdf, with 500,000 items. The host withheld up to 8 cores, unevenly, so this is weak evidence. Two results were cut off.

| Scenario | Good % before | After | Write p99 ms before | After |
|---|---|---|---|---|
| `cpu-bursts` | 0; 98; 32 | 88; 81 | 4,530; 513; 3,525 | 122; 152 |
| `kill-node` | 75; 71; 83 | 88; 85 | 2,253; 2,597; 1,388 | 612; 451 |
| `unprovable-flood` | 2; 1; 28 | **2; 6; 15** | 2,992; 6,050; 1,744 | **3,844; 2,562; 1,292** |

Both collapse in the flood there. The new design had **2,044 to 6,314 answers late inside a router, against 2 to 32**, and no blank one, against up to 3.

### The cost of a refusal

A temporary patch refused 98.6% of 17,000 queries/s. The servers took 3.9 cores above idle, against 6.1 to answer them all, in one run each.
That includes wakeups and the loading of the tiers, so it is only an upper bound. **The target of a twentieth is not shown.**

### Connection storms

A client whose answers are late opens more connections. In one profile of a restart, TLS handshakes were 48% of the load generator's CPU.
Its threads then saturate, and it opens its whole budget of connections. Routers have no reliable way to stop that. Good answers in the 4 s after
`restart-routers`, with 3 nodes at 25,000 queries/s, leaving out hosts that withheld 5 or more cores:

| Design | Good | Verdict |
|---|---|---|
| Neither handshakes nor tier loads limited | 0.3, 6 and 23% | |
| Both on a quarter of the processors (3cae0ea) | 0.2, 51, 71 and 74% | Kept |
| Also, an overloaded router drops handshakes that waited 100 ms (68eaf32) | 56 and 45% | Removed. They are dialed again |
| With that, the generator's handshakes on goroutines (68eaf32) | 12 and 92% | Removed. It took up to 11 cores |
| The throttle, and no readiness in the first second (6cc06fc) | 33, 63, 84 and 81% | Kept, on weak evidence |
| Also, handshakes at under a third of that rate | 87 and 80% | Not committed. Some waited 9 s, and a fleet of clients would reconnect as slowly |
| Instead, 400 handshakes/s for a host that is using other connections (8f25415) | 76 and 84%, beside the 84 and 81% above | Removed. Its p99 was 3 s against 0.5, although it did better in one run with 32 nodes |
| `restart-few-dials`, whose clients bound their dials | 82 and 84%, with a p99 of 0.2 s | A separate scenario |

### Other designs that lost

| Design | Result |
|---|---|
| A saturated router skips the tier for shapes that it rarely proves (6cc06fc) | Flood: 88 to 91% good feeds, but half of the answered searches |
| A first load of 16 MiB instead of 4 (6cc06fc) | A killed node and its return: 98.5 and 96.5% good, against 98.8 and 99.6% |
| The event loop's second worker yields without polling the network | Not committed. Flood: 69 to 72% |

## What remains

- **Routers limit the floods.** One with two cores refuses reads while it uses 1.3 to 1.4 of them. The cause was not found.
- **Packet loss expires leases.** A router lacked some node's shards for a quarter of the time, and all its feeds then call that node.
- **A write burst starts a connection storm,** since each delayed batch holds a connection.
- Late answers are attributed to the router, the sockets or the generator, but were not traced one by one. Blank ones, which came only while a tier was cold, were not traced either.
