# Answers on slow machines

## Problem

In the scenario `slow-machines`, every process is paused for 5% of the time, and in each region one router and one storage node for 40%, and three more nodes for 20%.
At 12,000 queries/s on 32 nodes a region, 89% of the answers were good and 9.6% were refused, while 17 of the machine's 32 cores were idle.

## Where the time went

One run of `2eadcfb` with 1 million items, 10 s, on one 32-core machine, so not at full size. Times are in ms, from 734 traced feeds and 157 searches that were admitted.
The limit is two of the fastest round trips that were seen, and 0.1 ms of work.

| Step | Limit | Median | Slowest 1% |
|---|---|---|---|
| A feed in the router's socket | 0 | 0.8 | 27 |
| Its wait for a batch | 0 | 1.2 | 8.9 |
| Its lookup in transit; on the node | 1.0; 0 | 3.0; 1.2 | 24; 18 |
| After the reply | 0.1 | 0.3 | 29 |
| **A feed in all** | 1.1 | 11.5 | 50 |
| A search, until half of the replies | 1.0 | 4.5 | 21 |
| Until 90% | 1.0 | 7.1 | 21 |
| Until the last | 1.0 | 14.5 | 47 |
| **A search in all** | 1.1 | 15.9 | 49 |
| An `immediate`; `eventual` write in region a | 13.4 | 25; 112 | 86; 178 |

| Cores | Computing | System calls | Waiting for a core |
|---|---|---|---|
| 6 routers | 3.2 | 1.8 | 1.7 |
| 96 storage nodes | 4.4 | 2.6 | 18.4 |

So the machines mostly waited. The last reply came from one of the five worst nodes in a third of the searches. It was slow on its node in 48 cases, slow in transit in 36, and unanswered in 10. None had more work.

**The refusals came from the paused routers.** A read waits for its router three times: in the socket, for its batch and after its reply. With pauses of 8 ms for 40% of the time, the sum passes the 8 ms that meant saturation, at any load.
Admission could not simply go: without it, 82% were good and the p99 was 249 ms, because such a router is also nearly full with half of its region's queries.

## The model

The model of `routing` got the same pauses, jitter, and a router with one thread. It reproduced the 10% of refusals and the exhausted hedge budget.
Good answers, as means of 5 or 10 seeds of 4 to 8 s. Region a is 12 ms from the nearest other, and c is 22 ms. Their router is paused for 5% of the time, and 2% of the feeds are unproven.

| Change, cumulative | Region a | Region c | A router paused for 40%, at 2,000 queries/s |
|---|---|---|---|
| Before | 99.78% | 99.49% | 85.3%, 10.6% refused |
| A wait counts only if the router has not run out of work lately | 99.81% | 99.44% | 90.7%, none refused |
| A moving share of calls replaces the breaker's test for slowness | 99.80% | 99.44% | 91.1% |
| One late timer no longer ends later reads early, or makes nodes look slow | 99.83% | 99.60% | 91.5% |
| Hedges by each node's tail, and back to a node at home that was only paused | 99.91% | 99.76% | 92.1% |
| No hedge of a queued call; reserves by priority; remote calls skip the batch | 99.91% | 99.72% | Not run |

The last row changed nothing here, and most of the single faults below. Differences under 0.05 points are noise, because failures come in bursts.
With 3% of the feeds unproven, and after [batches of 16 ms](read-batches.md) had arrived:

| Change, cumulative | Region a | Region c |
|---|---|---|
| Before | 99.65% | 99.23% |
| No 16 ms interval beside an often paused node, unless this router is busy | 99.84% | 99.61% |
| No second wait either | 99.87% | 99.67% |
| An interval of 4 ms. Not kept: a region near its capacity would double its wakeups for one such node | 99.92% | 99.78% |

Complete answers under single faults at 70% of capacity, as means of seeds 1 to 18. Those of feeds follow the semicolon.

| Fault | Before | After |
|---|---|---|
| A killed node | 99.92; 99.99% | 99.98; 100% |
| A paused node | 99.83; 99.96% | 99.90; 99.99% |
| A node 55 ms behind | 99.78; 99.97% | 99.93; 100% |
| 1% of the calls stall, on 64 nodes | 99.74; 99.97% | 99.96; 100% |
| 5% of the nodes are paused | 97.95; 99.54% | 97.96; 99.66% |
| 5% packet loss | 94.2; 98.8% | 93.9; 98.9% |
| The router pauses | 96.1; 97.6% | 97.4; 98.6% |
| Twice the capacity | 90.4; 99.22% | 90.8; 99.46% |
| Cases of 234 that break a bound of the test | 18 | 9 |

## What failed

| Guess | Result |
|---|---|
| Replicas chosen by expected completion time would be the main gain | None here. A node that is paused for 40% of the time still answers sooner on average than another region. It helps a node that is always behind |
| Hedge after twice the time by which 90% of the replies are in | That is 14 ms, too late for a region 22 ms away. It is kept only for nodes without a long tail, where it saves budget |
| Send to another region at once when a node has been silent for 12 ms | Such pauses are memoryless, so silence says little, and one remote replica in eight is slow too. Often paused nodes now get 36 ms |
| A long tail is an absolute share of late calls | A burst of load gave every node one. It is now relative to the median node |
| Timeouts of lost calls count as delay | With 30% of the calls stalled every node looked full, nothing was hedged, and answers were blank |
| A limit should remember its use over a tick without reads | It removed the model's last refusals, which follow a gap in the traffic. But feeds at the start of an overload fell from 99.5 to 97.6% complete. Not kept |

Each mechanism was then taken out alone. Two changed no figure of the model beyond its noise, and were removed: the longer delay of hedges while the budget is low,
and the hedge back to a paused node at home (added in "Choose replicas and time hedges by each node's recent delays"). Without the rule on a node's newest reply, one slow node of three left 73% complete, so it stays.

The budget was nearly empty even without a fault, because calls that were only queued were hedged. The budget's size was never the limit.

## Clients

With the first [choice of routers](router-choice.md), the paused router still got a third of the reads: its latency is only about 1.4 times the other's.
Its share of reads near the deadline differs far more. A weight that followed that ratio at once was rejected, because at the peak one router's burst would send all of its load to the other.
So a penalty rises and falls at a bounded rate, and takes 6 s to reach its end.

## Result

Three consecutive runs of `slow-machines` on one 32-core machine, with 500,000 items and 10 s after a warm-up of 9 s. They preceded the two removals above, and a further 2.5% of the queries were traced.

| Good | Refused | Blank | Calls; requests that were hedges | Write p99, `immediate`; `eventual` | The paused routers' share | Cores taken by the host |
|---|---|---|---|---|---|---|
| 99.95% | 0 | 0 | 2.9; 0.3% | 58; 153 ms | 2% | 0.1 |
| 99.80% | 0 | 0 | 3.4; 0.2% | 62; 155 ms | 2% | 1.2 |
| 99.78% | 64 | 0 | 3.2; 0.2% | 68; 159 ms | 2% | 0.1 |

**The target of 99.9% is met in one run of three.** Two bursts of 100 ms hold 194 of the last run's 271 failures, and their cause was not found.
These runs were not alternated with an earlier version, which gave 90% and, with the first choice of routers, 96% on other hosts.
Three alternating runs of the routers' changes alone, with 1 million items, say little, because the host took 1.5 to 10 cores: 81, 66 and 90% before, and 92, 83 and 46% after.
So the gain of each change is known only from the model, and that of the clients' penalty was not measured alone.

Single faults at 28,000 queries/s with 32 nodes a region, one run each of 6 s. The capacity on that host was not measured.

| Fault | Good during it; at the return | `eventual` writes, p99 | Cores taken by the host |
|---|---|---|---|
| A killed node | 99.2; 99.1% | 286; 270 ms | 1.3; 0 |
| A paused node | 99.5; 96.8% | 212; 298 ms | 0.2; 1.8 |
| A slow disk | 99.94; 99.75% | 205; 146 ms | 1.9; 2.4 |
| A killed router | 95.5; 90.4% | 1,480; 2,529 ms | 2.8; 5.1 |

No answer was blank. Only the slow disk's outage reached 99.9%, and the other failures were not traced.

Overload, with the load generator on cores of its own: three routers share one core, and 8,000 queries/s follow 4,000. In one run each, `2eadcfb` gave 3,633 good answers a second and 8,512 late ones,
and recovered after 2.8 s. This version, with all other changes since, gave 5,839 and 1,672, and recovered after 0.5 s. So the excess is still not all refused at once.

## Reading one's own write

In those runs, every feed that followed its viewer's `immediate` write was traced. Eight lacked the write, and each had its lists from another region: 3 of 242 lookups that went there
around a killed node, and 5 of 16 after a paused node had returned. None that read at home lacked it. In an overload, 3 to 57 such lookups of a phase left their region, as hedges or past a node that seemed slow, and none missed its write.
That is the likely way in which the gate `own_writes` failed under overload, beside the [diverted writes](write-fences.md), but that failure did not recur.

## What stands in the way

- **A feed that the top tier does not prove** makes two lookups and then calls every node. In the model, such feeds are nearly all remaining failures. Calling the nodes with the first lookup's lists would save a round trip, but the answer would be blank if the viewer's node then failed.
- **The start of an overload.** A limit allows twice its use until replies show the queue, and 0.5% of the model's feeds time out meanwhile.
- **Overload at full rate was not measured validly.** At 80,000 queries/s on 32 nodes, and 120,000 on 3, at most 2% of the answers were good, and most were still late in the following phase.
  [overload-collapse.md](overload-collapse.md) has the causes.
- **Packet loss** stalls about a tenth of the calls, which no budget of 5% covers. Writes have one connection to each node, and no lanes.
- **A client's writer** still resends a failed op before its partition's next batch. A slow node no longer fails ops, but a shard without a writable replica holds up the others.

## Bursts

A build that logged every refusal and the calls of every incomplete answer ran on one quiet machine, with 32 nodes a region and 500,000 items. Nearly all bad answers were in a few bursts of 0.1 to 0.3 s, of two kinds.

**A router has been paused.** Its reads have 15 to 35 ms left, and spent up to 9 of them waiting for a batch. They now call at once, unless the router is saturated.
Bad answers in the model, of 80,000 in five seeds, with each change alone:

| Change | Region a | Region c | Region a, with five pauses of 15 to 70 ms | A router paused for 40%, of 40,000 |
|---|---|---|---|---|
| None | 35 | 142 | 4,326 | 2,887 |
| **No wait for a batch after lost time** | **22** | **116** | **3,920** | **2,338** |
| The same, only after a third of the deadline is lost | 35 | 142 | 3,867 | 2,747 |
| Refuse an overdue read only while saturated | 35 | 142 | 4,892 | 2,887 |
| Judge congestion by the nodes' own waits | 45 | 167 | 4,435 | 2,942 |
| Give up overdue calls 10 ms later | 36 | 133 | 4,445 | 2,824 |
| No limit on scattered reads after lost time | 35 | 142 | 4,319 | 2,887 |

The fourth row is in the commit "Serve the reads that have waited for a pause of the router, at once". It removed nine in ten of the model's refusals, but made more answers late, and real routers then refused as saturated instead. It was taken out again.

**A top tier changes its source.** Every feed of the region then calls one node, which is [a bug in part](bugs/returning-node-loads-top-tier-slowly.md).
With 8 nodes a region at 2,000 queries/s, the fixes took the feeds that were not proven at a return from 0.76, 0.73 and 1.24% to 0.72, 0.57 and 0.71%, in three alternating runs on five shared cores. Every answer was good in all six.

Single runs at full load, with the fourth row, and before the fix of the double change of source:

| Scenario | Good | Refused | Where the bad answers were |
|---|---|---|---|
| `slow-machines`, two runs of 12 s | 99.65, 99.88% | 323, 84 | Refusals in 4 and 2 tenths of a second, by routers that had been busy for over 100 ms |
| `kill-node` at 28,000 queries/s, 6 s; its return | 99.74; 99.93% | 23; 1 | 365 of 441 in the 0.3 s in which the tier loaded the shards from another region |
| `pause-node`; its return | 99.39; 98.35% | 329; 912 | The same, and at both changes of source in the return |
| `kill-router`; its return | 99.12; 99.76% | 1,377; 267 | The surviving router was saturated in about 13 tenths of a second |

What stands in the way is the gap between two sources. The router first removes the old source's entities, which is most of it, and meanwhile each feed costs about three times as much.
Loading the new source over the old entities, and removing the rest afterwards, would close it at a return. That was not built.
