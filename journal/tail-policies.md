# Hedging, breakers and admission

Package `routing` has no I/O, so the policies were first compared on a simulated clock, with every answer checked
against brute force (`go test ./internal/routing -v`), and then on real processes. `feeddb bench --scenario NAME:POLICY`
runs the naive policies. Real runs below are single runs of 6 to 8 s on a 32-core machine with 500,000 items, unless stated.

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

## Open problems

- With 1% of calls stalled at fan-out 64 and 500 queries/s, real processes gave 99.3% complete answers (53.2% with
  `no_hedging`), short of 99.9%. The host withheld about one core during that run; the cause was not traced.
- While the host withheld three to four cores, routers refused up to 85% of queries, and 25% in the `expensive-queries`
  scenario. Admission cannot tell such pauses from a queue, and may refuse more than it needs to.
- Blank answers after a router's pause fell to 41 with the lower restart limit, not to none.
