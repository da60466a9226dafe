# What counts as overload

## Problem

Routers limited reads by the whole delay of their calls, plus the mean wait in their own sockets. That delay includes the network, so shared machines
with idle processors were refused. It excluded a long search's waits for its turn, so an overload by expensive queries went unnoticed.
And one client's pipelined requests raised the mean wait for all.

## Design

[Routing](../docs/internals/routing.md#overload) has the rules. The limits and their controller are unchanged. Their inputs are now the wait that each reply reports,
and the time that reads are ready but not running in the router. One state, *saturated*, replaces the two that a refusal and a socket delay set.
The whole delay of calls still says when one is overdue, so there are two estimators where there was one.

| Step that failed | Result | Change |
|---|---|---|
| The nodes' waits and the shortest wait in the router's sockets | A saturated router's queue is mostly behind admission, in its event loop. At 42,000 queries/s, 6% of the answers were good, against 52% before | Every wait of a read for the router counts |
| The nodes' waits with no transit at all | The signal is 0 after each cut of a limit, which then jumps back. With unfair queues, 24% of the admitted reads were incomplete, against 3% | Up to 3 ms of transit count |
| Every timeout as a wait | With 30% of the calls stalled, idle nodes caused refusals in half of the seeds. So they did before | A timeout does not count if later reads were answered and the node has reported no queue for 0.5 s |
| At most three times the median | One of three nodes could keep a queue longer than the deadline, unnoticed, and a third of the answers were incomplete. Before, that happened in 2 of 18 seeds | At least half of the 75th percentile |
| No admission, at 39,000 queries/s | 0.3% good, against 89% | |

## A saturated router

At the peak each router used 2.0 cores and refused the rest. That looked like a limit of the event loop, but under six layouts with 2 to 4.5 cores a router the figure hardly moved, and routers on cores of their own left 11 to 13% of them idle.
A log of every tick showed why. The router's own wait moved the limit on reads. A cut does not shorten the wait of the requests that are already in the sockets, so the limit fell
from 129 to 12 within six ticks, and the router then idled for four.

The router's wait no longer moves that limit. A saturated router refuses a read if its wait so far, plus the reads in progress divided by the router's throughput, exceeds 30 ms. That has no state that could overshoot.
In the model of `TestSaturatedRouterStaysBusyBetweenBatches`, as a share of the good answers that the processor allows:

| Load | A limit | A prediction |
|---|---|---|
| 0.9 | 99.8% | 99.8% |
| 1.05 | 94.1% | 98.0% |
| 1.25 | 96.2% | 99.2% |
| 2 | 96.5% | 99.8% |

One pair of real routers side by side gave 5% more answers, under a generator that lacked cores itself.

Scattered reads were still refused beside idle time. The replies of one batch wait for each other for several milliseconds, which counted against their target of 13 ms for half a second after each backlog.
The router's wait now counts only in a tick in which the event loop has not run out of work. In three alternating pairs at the peak with 32 nodes, 88.2 and 85.0% of the answers were good,
against 78.5 and 82.8% without that. In the third pair the host took 7 to 9 cores, and neither had a good answer. The routers still left a tenth of their cores idle, for which the cause was not found.

## Hedges

Longer waits for a batch exposed three gaps. A depleted budget delayed the hedge of a call to a stopped node until no other region fitted the deadline.
A congested region called a node again that was 55 ms behind. And a feed's only call was hedged after the calls of searches.

Complete answers in the model of `routing`, as means of 18 seeds. Those of feeds follow the semicolon.

| Fault | 0.3.0 | Now |
|---|---|---|
| A killed node | 99.92; 100% | 99.94; 99.99% |
| A paused node | 99.74; 99.95% | 99.91; 99.98% |
| A node 55 ms behind | 99.25; 99.84% | 99.86; 99.96% |
| Nodes stall | 97.4; 99.60% | 98.1; 99.65% |
| 5% packet loss | 93.5; 98.4% | 93.8; 98.6% |
| The router pauses | 93.5; 95.2% | 96.3; 97.7% |
| Twice the capacity | 90.4; **99.45%** | 90.3; **99.18%** |

The model's tests run one seed, and their bounds are close to its results. Other seeds break a bound of `TestFaultsAtSeventyPercentOfCapacity` in 19 of 234 cases
with 0.3.0, and in 10 now. So a change that fails it should be judged by many seeds. Several variants of the rules above failed that seed before this one passed it.

## What remains

- At the start of an overload, more feeds time out than before. The cause was not found.
- Replicas are not chosen by their expected completion time.
- Until a reply arrives, a limit allows twice its use plus 512 calls, whatever they cost. A step from no load to thousands of searches a second has some refused.
