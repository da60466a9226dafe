# Hedging, breakers and admission

Package `routing` has no I/O, so the policies were first compared on a simulated clock, with every answer checked
against brute force (`go test ./internal/routing -v`), and then on real processes. `feeddb bench --scenario NAME:POLICY`
runs the naive policies. The sections up to "The second design" describe the first one; their real runs are single runs of 6 to 8 s
on a 32-core machine with 500,000 items, unless stated.

## In the model

| Scenario | Policy | Complete answers | Extra calls |
|---|---|---|---|
| 1% of calls stall, fan-out 64, near or far regions | `no_hedging` | 54.0% | 0 |
| | default | 100% of 1,991 | 1.0% |
| Each node pauses 1% of the time, fan-out 64 | `no_hedging` | 94.1% | 0 |
| | default | 100% of 3,194 | 0.1% |
| 30% of calls stall, fan-out 3 | `unlimited_hedging` | 95.4% | 41% |
| | default | 38.7%, none blank | 4.0% |
| Twice the capacity | `no_admission` | 9% of capacity | 4.0% |
| | default | 99% of capacity | 0.2% |
| The only near replica flaps every 2 s; queries while it is up | `excluding_breaker` | 0% | |
| | default | 100% | |

## Hedges

Hedging only to another region cannot reach 99.9%. A stalled viewer lookup uses one remote round trip, and 47% of the
rounds that follow have a stall with no time for a second. So if a node has answered a later call, the hedge goes to that
node again, which also works with far regions. A hedge can be hedged: with 64 calls, one level leaves 0.6% incomplete.

A plain 4% budget gave 44 blank answers in 6,003 when 30% of calls stalled. Hedges that prevent a blank answer may now
overdraw it by 16 calls, which later calls repay: none blank in the model, 14 in 89,450 on real processes.

Hedging to the same node would multiply expensive queries. A node therefore refuses the hedge of a query that it is still running.

## Breakers

A short pause needs no state. A node with three calls unanswered for a quarter of the deadline is passed over until
it replies. That alone gives the 94% above. The breaker opens only after a disconnect, 400 ms of silence or 70% slow
calls. An unreachable last replica in the home region is still called, but the read waits only about 5 ms for it.
Remote ones were at first tried too, so in a split a killed node's shards were named after 27 to 46 ms. They now need to answer a probe first.

With a node killed, and with one paused, at 25,000 queries/s, all of 150,143 and 150,674 answers were good, the slowest in 35 ms.

## Admission

The signal is the share of calls in the home region that wait over 5 ms. The minimum delay, as in CoDel, was rejected
on paper: when the router itself is saturated, some calls are still fast. Above 60%, the limit on reads in progress falls
to throughput × 12 ms.

| Problem on real processes | Change | Result |
|---|---|---|
| A 25-fold write burst made 92% of queries late, and 36% were refused for 3 s more (another host) | Pace writes before parsing them | In one run, `no_admission` against default: 60% and 76% good during the burst, 1,829 and 78 blank. Most remaining late answers were sent late by the generator |
| Queries in progress while a router was paused came back blank | Run them again once, since they are late already | 557 blank before (another host), 159 after. The limit now also restarts from 192 after a pause |
| 5% packet loss was taken for overload: 44% refused, 20% good | A call is not counted if its node stopped replying for 40 ms | None refused, but only 2% good and 44% blank at 15,000 queries/s |

The last change made that scenario worse, and was kept. The injected loss is drawn for each frame, and stalls a connection
for 200 ms once in 400 frames, so refusing queries reduces the stalls. We expect real TCP to recover faster on a busy
connection, but could not test it: the kernel had no `netem`. Without the change, a router that is cut off from its nodes
would answer 429 instead of naming the missing shards. Several connections to each node would be the next thing to try.

With the load generator on the same cores, overload misses its target. On 32 cores, 60,000 queries/s offered gave 36,000 good a second,
more than the 30,000 that passed before it, but 14% of answers were late. On two cores, 3,000 offered gave 370 good a
second against 1,500. Nearly all of that lateness arose outside the router's timer, in the generator or before the handler started.

With the generator on its own cores (100,000 items), the rate of good answers holds, but some answers are still late or blank:

| Server cores | Offered a second | Good a second | With `no_admission` | Late, blank at the higher rate |
|---|---|---|---|---|
| 12 | 22,000, then 44,000 | 19,600, then 19,400 | 12,400, then 516 | 0.3%, 0.07% |
| 2 | 2,500, then 5,000 | 1,560, then 1,810 | 1,110, then 54 | 1.6%, 0.2% |

## The second design

[docs/internals/routing.md](../docs/internals/routing.md) gives its rules. The first step, 461306a, changed lanes, admission, pacing and hedging together.
Three alternating runs of a draft of it against the first design, at 28,000 queries/s for 4 s with 300,000 items, on a host that withheld up to 6 cores:

| Scenario | First design | Second design |
|---|---|---|
| `packet-loss`: good; blank | 0.6, 0.4, 0.8%; 69,873 to 74,240 | 95, 72, 94%; 35 to 320 |
| `overload`: good; write p99 | 57, 40, 50%; 1,652, 1,864, 452 ms | 74, **3**, 71%; 111, 1,329, 119 ms |
| `slow-calls`: late; refused | 756, 5, 102; 2,554, 0, 0 | **983, 1,644, 331; 2,061, 3,403, 516** |

The bold results led to the corrections below. Those were measured in single runs while other parts of the system changed, so only the model isolates them.

### Lanes

Real TCP stalls [as the injected loss does](fault-injection.md#the-loss-model-against-real-tcp). One call in 200 stalls its connection
for 200 ms, and every call behind it needs a hedge, so the calls in flight on a lane decide whether the budget suffices.
In the model, at 3,300 queries/s for one router:

| Design | Complete | Extra calls |
|---|---|---|
| One connection | 2 to 4% | 5% |
| 32 lanes, 8 unanswered calls each | 98.0% | 4.4% |
| 5 each | 99.93% | 4.2% |
| 3 each | 100% | 3.7% |
| 2 each | 100% | 3.0% |
| Also: loss is recognized after two stalls, and hedges then wait 12 ms | 100% | 2.3% |

The window applies only on a lossy path, because it defeats batching. At 100 queries/s a router, 97% were complete: on a quiet
connection every single loss is slow, and 10% of calls exceed any 5% budget.

### Admission and pacing

| Problem | Cause | Change |
|---|---|---|
| Mostly idle routers on real machines returned 429 | Reproduced in the model, not on those machines: 10 ms more network delay for 0.3 s refused 30% of queries. A limit of throughput × 12 ms falls to its minimum if latency exceeds 12 ms for any reason | A burst may take 30 ms. None refused |
| Past capacity, write p99 was 6 to 19 s | The same 5 ms signal held writers at the rate sustained without congestion, which a cluster that starts overloaded has never seen | Writers keep a share of 800 bytes for each answered query |
| One overload run collapsed to 3% | The queue was in the router's sockets, where no count of reads in progress sees it | Admission uses the kernel's receive time |
| Refusals with 30% slow calls | Stalled reads exceeded the limit, so any short delay looked like overload | Their waiting time is added to the limit |
| A write burst began with a stall | The token bucket held 300 ms of the usual writes | It holds about 20 ms. The scenario still fails |
| Late answers whenever clients open many connections | Each doubling of the descriptor table blocked for 7 to 24 ms | It is grown at start-up |

### Deadlines

- A read that the router itself had delayed was first run again with a whole new deadline. That turned blank answers at 52 ms into late ones
  at 100 ms. A read in progress now gets that only if it is late already.
- Starting the query without the viewer's lists early whenever calls were slow doubled the calls in the model's overload without admission.
  It now starts early only for a stalled lookup, and a lookup that arrives afterwards replaces it.
- An answer that waits until 48 ms for a stalled call has 12 ms of slack. It is now given at 38 ms.
- A restarted node got reads as soon as it served some shards, and 4,929 answers were incomplete; we infer that loading the others
  slowed it. With its breaker held until it serves all, and slow calls prolonging the slow start, 11 were.
- Decoding every hit of every reply cost 10 us a query. The merge now decodes only those that it takes; its gain was not timed by itself.

### Results of the second design

Single runs on a 32-core machine that also runs the load generator:
`feeddb bench --items 1000000 --rate 42000 --warmup 1s --duration 4s --scenario NAME`, about 168,000 queries a row.
Rows that name another rate or network use 200,000 items. The commit is 5debe96, or 2a8c4d2 in rows marked *.
No run gave a wrong answer or lost a write.

| Scenario | Good | Late | Blank | Refused or failed | Max ms | Notes |
|---|---|---|---|---|---|---|
| `kill-node` | 99.93% | 1 | 0 | 3 | 61 | Slowest write 310 ms. None late at 2a8c4d2 |
| Its return | 99.995% | 0 | 0 | 0 | 50 | |
| `pause-node`* | 100% | 0 | 0 | 0 | 43 | Slowest write 603 ms. Return 100% good |
| `slow-disk`* | 100% | 0 | 0 | 0 | 28 | Slowest write 395 ms |
| `kill-node`*, `far` | 67% | 0 | 0 | 0 | 33 | Exactly its shards are named. Slowest write 529 ms |
| `pause-node`, `far` | 67% | **5** | **45** | 856 | 64 | Slowest write **1,046 ms** |
| `slow-disk`*, `far` | 100% | 0 | 0 | 0 | 25 | Slowest write 540 ms |
| `lose-region`* | 99.87% | 0 | 0 | 218 | 32 | Slowest write **1,060 ms** |
| Its return* | 68% | 0 | **44** | 0 | 60 | 6,221 incomplete; the rest stale |
| `slow-calls` | 39% | 0 | 0 | 0 | 59 | 4.6% extra calls |
| `packet-loss`, 20,000 for 7 s | 99.999% | 0 | 0 | 0 | 45 | 1.8% extra calls. 99.87% and 2 late at 2a8c4d2 |
| `packet-loss` | 98.2% | 1 | **86** | 65 | 61 | 2.7% extra calls |
| `flapping-node`, 20,000 for 7 s | 100% | 0 | 0 | 0 | 43 |  |
| `pause-router`* | 97.0% | 4,595 | 14 | 4,999 | 574 | Stopped for 500 ms; normal after 0.8 s |
| `restart-routers` | 95.9% | **2,068** | **36** | 6,015 | 158 | 60 were late inside a router |
| `overload`, 84,000 offered for 5 s | 60,800/s | 93 | 0 | 115,523 | 89 | None is late without the generator's send delay. Write p99 57 ms |
| `overload`*, 120,000 offered | **42,700/s** | **1,984** | **445** | 302,598 | 123 | 71% of capacity. 86% good in the next 2 s |
| `write-burst`* | 51% | **13,648** | **495** | 19,283 | 578 | For 1 s, then 86% good. The host withheld 5 to 7 cores |

The capacity is about 60,000 queries/s, so only the second `overload` row offers twice that. Its repeat at 5debe96 collapsed and was
stopped: the load generator exhausted its 20,000 descriptors, and could not get all writes acknowledged. Requests then waited 7 to 30 ms on average in the sockets of
the router that we traced, which suggests that the routers saturate first. A new connection costs a router about 50 us and 25 KiB, and the
write burst, the restart and the overload each open thousands.

At a83152d the generator bounds its connections. Two runs of 5 s with 200,000 items, while the host withheld 1 to 3 cores:

| Scenario | Good | Late | Blank | Notes |
|---|---|---|---|---|
| `overload`, 120,000 offered | **30,900/s** | **936** | **50** | 20 were late inside a router. Write p99 2.7 s |
| 60,000 before and after it | 85%; 91% | 82; 2 | 0 | 14% and 9% were refused |
| `write-burst` at 42,000 | 86%, then 99.2% | **2,776** | **35** | |

Six to eight cores were idle throughout that overload, and the median latency at 60,000 was 17 ms. So the sustained target of 12 ms
is probably too low for a machine whose usual latency is near it: once refusals start, they continue. That guess was wrong. In two alternating runs on a slow host, 20 ms gave 58 and 59% good
answers at 60,000 against 47 and 63%, with ten times the degraded ones. At 120,000 offered both targets gave at most 13,100 good answers/s.

Complete answers with `--nodes-per-region 64 --rate 500`, about 2,000 queries each, with the share of hedges. None was late or blank.

| Scenario | `no_hedging` | `unlimited_hedging` | Default | Default, earlier commits |
|---|---|---|---|---|
| `stalls` | 50.6% | 100% (1.2%) | 99.90% (1.5%) | 100% of 5,000 |
| `node-stalls` | 88.0% | 99.2% (0.4%) | 100% (0.4%) | 99.84% of 5,000; 99.80% of 7,000 |

The longer runs of `node-stalls` miss 99.9%, and that matches a calculation. The viewer's node is paused for 1% of queries, another node for 47% of those,
and two remote round trips of 22 ms rarely fit in region c: 0.16% in all. Forwarding such a query whole to another region would need one. [Relays](#two-remote-round-trips) now do that.

The 10 ms query that took 21 ms in [verify seed 3934682006](verify.md) was not reproduced or traced.

## Blank answers

A temporary trace logged the calls of every blank or late answer, and how late its timers had fired. Timers are usually 1 to 2.5 ms late.
Nearly all of 213 blank answers fell in the first 300 ms of a fault. Queries in progress then rise tenfold, clients open as many
connections, and timers fired **5 to 30 ms** late. The policies turned that delay into blank answers:

| Trace | Change |
|---|---|
| The lookup waited until 38 ms, and the router then lost the remaining 10 ms. The early start with empty lists was off, because a delayed router sees its region as congested | The fallback starts at 16 ms beside the lookup, which is still hedged |
| A read that was restarted at 48 ms discarded its calls, and asked the same paused node again | It keeps its calls, and only its deadline moves |
| Calls timed out in the transport while the router was behind with reading replies | The transport waits 12 ms longer |
| A lossy home node was passed over, and only a probe on its stalled lane could end that | Probes of a silent node use several lanes |
| Answers that had shards waited for a timer at 48 ms, which fired at 58 to 74 ms | They finish earlier by the recent delay of timers |

These went in together (09fc63a). Three alternating runs of 3 s at 42,000 queries/s, with huge pages off on both sides:

| Scenario | Blank before | Blank after | Late before | Late after |
|---|---|---|---|---|
| `pause-node`, `far` | 18; 14; 1 | 0; 0; 0 | 0; 1; 0 | 0; 0; 0 |
| `pause-router` | 45; 17; 52 | 0; 4; 0 | | |
| `packet-loss` (the output of one run was cut off) | 252; 143 | 23; 1; **189** | 292; 95 | 67; 49; **533** |
| The return of a lost region | 142; 115; 300 | **258; 323; 145** | 71; 2; 0 | 0; **577**; 2 |

Sending every lookup twice was rejected on paper: it is 27% more calls. A fallback is charged to the budget only if it is discarded.

The bold results had other causes. The returning region relayed most feeds and overloaded the other routers, so relays are now limited.
Under packet loss, nearly all bad answers came in the first 500 ms, before each node's path counted as lossy. A stall traps 30 calls until then.

| A path counts as lossy after | Complete in the model's first 500 ms | Incomplete of 84,000, four real runs | Blank |
|---|---|---|---|
| Two stalls of 25 ms | 98.2% | 4,826; 264; 2,470; 764 | 24 |
| Two stalls of 12 ms | 96.3% | | |
| Two such stalls on any nodes | 99.7% | | |
| **One stall of 12 ms** | 99.9% | 312; 327; 505; 125 | 0 |
| The same, with all lanes dialed in advance | | 3,140; 591; 194; 11 | 0 |

Dialing in advance had a better first 100 ms but no clear gain overall, and costs 32 connections a node. It was not kept.
Much of the later improvement under "Results" comes from cheaper connections and from the heap leaving huge pages ([event-loop.md](event-loop.md)), which shortened the router's delays.

## Two remote round trips

`node-stalls` at a fan-out of 64 had two causes, where the earlier calculation saw one. The second is that two replicas of a shard are paused for 0.6% of queries,
and region c learns that the nearer remote one is silent only when the third no longer fits.

| Option | Result |
|---|---|
| Ask for the other shards before the lists arrive | Not exact, because follows change scores. Not built |
| Cache lists in routers | Helps only viewers who return to that router within seconds. Not built |
| Relay only the shards of nodes known to be silent | Loses a calculated 0.05% to nodes that pause meanwhile. Not built |
| Relay the whole query, and hedge a remote call before it is overdue | 99.92% in the model of region c |
| Also skip the hedge to the same node when time is short | 99.99% in that model |

On real processes the share went from 99.12% of 6,007 (450ee87) to 99.85% of 10,037 with the first built row, and 99.95% of 20,157 with the second.
The hosts withheld about 2 cores each time. In the first run all three replicas of one node also stalled together twice, probably on huge pages.

A review found that a hedge to a relay cost one token but made 64 calls, up to 19% extra in the model. Unused ones are now charged in full.
That raised the model's extra calls for pauses from 0.3% to 0.9% in region a, and left region c at 1.5%.
Charging a discarded fallback at once can stop all hedges for 300 ms, so half of the earnings repay it instead.

## A queue longer than the deadline

Once a queue in the network exceeds the deadline, no reply arrives to show congestion, nothing is refused, and fallbacks double the calls.
In the model, a backlog of 70 ms at 1.2 times the capacity left 0 to 12% of the capacity for the rest of the run, and the other answers were blank.
With timed-out reads counted as a queue, it is 92 to 94%. This was not repeated on real machines.

## Results

Single runs at b0b1e82 with the trace, on a 32-core machine whose host withheld under 2 cores:
`feeddb bench --items 1000000 --rate 42000 --warmup 1s --duration 4s --scenario NAME`. Rows with another rate or network use 200,000 items.
No answer was blank or wrong. "Recovery" is the time from which 99% of answers are good.

| Scenario | Good | Late | Max ms | Recovery | Slowest write ms | Notes |
|---|---|---|---|---|---|---|
| `kill-node` | 99.998% | 0 | 53 | 0 s | 302 | Its return: 99.984% good |
| `pause-node` | 100% | 0 | 42 | 0 s | 545 | Its return: 100% |
| `slow-disk` | 100% | 0 | 16 | 0 s | 376 | |
| `kill-node`, `far` | 67% | 0 | 47 | | 555 | Exactly its shards are named. Complete 1.5 s after the restart |
| `pause-node`, `far` | 67% | 0 | 58 | | 753 | 25 refused, and 27 more name other shards. Complete 0.1 s after it resumes |
| `lose-region` | 99.6% | 5 | 61 | 0.1 s | 119 | The late queries were in the killed routers. 631 fail |
| Its return | 61% | 0 | 37 | 2.9 s | 43 | All complete; the rest are stale |
| `slow-calls` | 38% | 0 | 56 | | 52 | 4.6% extra calls |
| `packet-loss` | 99.987% | 0 | 50 | 0 s | 640 | 2.1% extra calls |
| `packet-loss`, 20,000 for 7 s | 99.988% | 0 | 50 | 0 s | 1,417 | 1.8% extra calls |
| `flapping-node`, 20,000 for 7 s | 100% | 0 | 30 | 0 s | 562 | [Breaker states](figures/breaker-states.svg) |
| `flapping-link` | 100% | 0 | 14 | 0 s | 80 | |
| `pause-router` | 97.6% | 3,713 | 515 | 0.6 s | 734 | The router stops for 500 ms |
| `profile-change` | 100% | 0 | 12 | 0 s | 36 | |

A slightly earlier build did worse on a host that withheld 2 to 6 cores: `packet-loss` was 99.4% good, `slow-calls` had **89** late answers,
a region's return **12**, and `pause-node` on `far` **6**, which the generator had sent late. `split-crash` had **6** blank feeds, and no other scenario had any.

Complete answers and hedges with `--nodes-per-region 64 --rate 500 --duration 6s`, before unused relays were counted:

| Scenario | `no_hedging` | `unlimited_hedging` | Default |
|---|---|---|---|
| `stalls` | 52.7% | 100% (1.0%) | 100% (1.0%) |
| `node-stalls` | 87.9% | 99.97% (1.0%) | 100% (1.1%) |

### On a slower host

The same commands at eea7ea6, without the trace. The host's p99 without a fault was 8.5 ms instead of 6.5, and it withheld up to 2.4 cores.

| Scenario | Good | Late | Blank | Max ms | Slowest write ms | Notes |
|---|---|---|---|---|---|---|
| `kill-node` | 99.7% | 0 | 0 | 58 | 337 | Recovery 0.5 s. Its return: **7** late |
| `pause-node` | 99.98% | **5** | 0 | 72 | 560 | |
| `slow-disk`, `profile-change` | 100% | 0 | 0 | 26 | 405 | |
| `kill-node`, `far` | 67% | 0 | 0 | 54 | 833 | Its return: **6,370** failed |
| `pause-node`, `far` | 67% | 0 | 0 | 49 | 819 | |
| `lose-region` | 99.5% | 287 | 0 | 89 | 288 | All in the killed routers. Its return: 310 incomplete, **4,812** failed |
| `slow-calls` | 37% | 0 | **1** | 58 | 59 | 4.4% extra calls |
| `packet-loss` | **95.1%** | 0 | 0 | 59 | 677 | 4,604 failed |
| `pause-router` | 97.6% | 3,534 | 0 | 520 | 1,150 | Recovery 0.7 s |
| `node-stalls`, 30 s | 99.56% | **16** | 0 | 74 | 260 | **99.84%** of 15,084 complete, with 2.1% extra calls, unused relays included |

The bold late answers were on time by the router's own clock.
A repeat of `node-stalls` at 42610bd gave 99.99% of 15,034 complete, with 2.0% extra calls and **22** such late answers.

We suspected that changes to admission had made `packet-loss` worse. Alternating runs on that host showed no such effect:

| Build | Good | Late | Blank |
|---|---|---|---|
| 42610bd | 89.1; 78.9; 86.5% | 1; 6; 1 | 0 |
| Without the mean delay as a sign of congestion | 84.0; 84.7; 89.7% | 2; 32; 32 | 0; 1; 3 |
| 42610bd, second series | 94.1; 93.5; 95.0% | 5; 1; 37 | 0 |
| b0b1e82, which gave 99.987% above | 77.3; 92.3; 97.0% | 12; 106; 5 | 1; 0; 0 |

So the scenario needs spare capacity. Lanes of two calls give up batching, and congestion stops most hedges. In the model, calls of 6 ms
alone lower the first second to 94%.
