# Tracing late and degraded answers

## Problem

Four of 20 [verify runs](verify.md) each had one 10 ms query that took 28 to 62 ms, and a rolling restart was clean in 2 of 6 runs.
The guess was the hypervisor, since the failed runs had more steal time. It was mostly wrong.

## Method

Two `perf record -k CLOCK_MONOTONIC -C CORES` processes ran around the cluster: one for `sched:sched_switch` and `sched:sched_waking`, and one for
`cpu-clock` at 1 kHz with stacks. A sample is an answer over 3 ms past its deadline, or with over 6 ms outside the router. The first trace shows
how long its threads waited for a core, and behind whom. A gap in the second shows a core that took no timer interrupt.
Gaps on idle cores are unreliable: some recurred once a second and delayed no answer, probably because perf throttled the event.
For `feeddb bench`, a temporary patch also logged the calls of every degraded answer.

All runs used a 32-core virtual machine, with four pinned cores for each verify run. Its kernel has a 4 ms tick and does not preempt kernel code.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| First touch of the heap's huge pages | Seed 3308879551 failed again, at 0.447 s against 0.393 s before. At least eight processes were in huge-page faults, and a thread of the router slept uninterruptibly for 28 ms | No huge pages for the Go heap (8ba1bb8) |
| The router's own recovery | That answer took 23.2 ms, which fits a start 14 ms after its arrival and then a whole new timeout. The routing model shows that behaviour | It is answered within the slack. After a stall under 100 ms, a late read gets back only the lost time (20ed64a) |
| Routers wait behind storage nodes | Waits of 3 to 7 ms, several in a row, while shards moved or nodes started. The scheduler makes a thread that has just run wait until the others have had their share | Routers that share cores get nice -15 and a 0.1 ms slice (9c86aa8) |
| The verifier waits behind every node | Waits of up to 20 ms: it had the default slice, and the nodes 0.3 ms. Its timer missed some, such as an answer of 14.6 ms with `took_ms` 1.4 and no recorded pause | It has a router's priority while it records (9c86aa8) |
| The host | For 30 ms, timer and wake-up system calls on both examined cores took 1 to 7 ms each. Three separate runs had their slowest answer at that moment, of 19 to 31 ms | None. The verifier's timer was late too, so none was a violation |

No examined sample was caused by a router's fsync or an administrative request. Decoding JSON, probably a new shard map, held one router thread for 4 ms.

## Each change's gain

Single traced runs, so the small counts are weak evidence. The last two rows use seeds 700 to 702 and the seven scenarios with the most restarts, on another host.

| Build | Reads | Over deadline + 3 ms | Violations | Over 6 ms outside the router | Pauses of the verifier a run |
|---|---|---|---|---|---|
| 450ee87 | 14,624 | 6 | 1 | 20 | 591 |
| 8ba1bb8: no huge pages; same seed, at the same time | 14,645 | 2 | 0 | 15 | 603 |
| 44f9603 without permission to lower nice: short slices only | 28,543 | 1 | 0 | 2 | 47 to 73 |
| 44f9603, at the same time | 28,526 | 1 | 0 | 3 | 47 to 56 |

The one sample in each of the last two rows is the host's episode. The slices appear to give most of the gain. Nice shows only in the
count of pauses. It was kept at first, because the other slow answer without it waited 13 ms behind storage threads, and then removed: an overloaded router
starved the storage nodes. On two cores at 2,000 queries/s, four runs with it had 604 to 1,056 blank answers, and four without it, at the same time, 164 to 726.

The routers' priority has a small cost. `feeddb bench --items 50000 --duration 6s` at 171b2aa alternated without and with it; every answer was good.
A third pair of runs with it printed no result, and its error was not kept.

| Cores, queries/s | Server us a query, without | With | Write p99 ms, without | With |
|---|---|---|---|---|
| 2, 938 | 917; 928; 903 | 978; 921 | 20.4; 20.3; 21.0 | 19.7; 22.1 |
| 8, 10,000 | 533; 544; 537 | 548; 571 | 22.3; 22.0; 21.0 | 23.6; 25.1 |

The `deadline` check is unchanged. A pinned timer on every core could excuse a stall of one virtual processor. It was not built: it
would also excuse stalls of cores that ran no router, and no traced answer needed it.

At 5044c17, eight untraced runs of 150 s side by side (seeds 595680142 to 595680149) all passed. So did eight at c9131c4 (seeds 2494184213 to
2494184220). The largest overruns were 4 and 5 ms, before any pause is subtracted.

Those 16 runs had the lower nice value. Without it, 20 of 20 passed at 3b520c5 (seeds 627393910 to 627393929), where a pause of the verifier explained one
overrun of 12 ms. After one more change to admission, 20 of 20 passed at aa3ff6a (seeds 2015830431 to 2015830450), with no such case.
Both series shared one machine, seven runs at a time. The series that had failed used 20 separate machines, and so met more hosts; that set-up was not repeated.

## Rolling restart

`feeddb bench --items 500000 --rate 20000 --scenario rolling-restart` on 32 cores. While a node is away, a third of its region's
shards are 12 to 30 ms away, so a stall of 12 ms can degrade an answer. No traced answer was caused by cold connections, and the restarting
node, with four processors, left many cores idle.

| Build | Degraded | Failed | Max ms |
|---|---|---|---|
| Just before 44f9603 | 0; 0; 0 | 0; 0; 0 | 52; 43; 42 |
| The same, alternating, with all rerouted reads sent to the nearest region (not kept) | 0; 0; 50 | 0; 0; 61 | 35; 38; 55 |
| 44f9603 under perf | 2 | 0 | 50 |
| 5044c17, while the host withheld 1.6 cores | 0 | 0 | 47 |
| 171b2aa, six runs on a quiet host | 0 of 3,459,347 | 0 | 41 to 52 |

The nearest region lowers p99 from 35 to 28 ms, but doubles one node's load. Its bad run was not traced.

For the two answers under perf, the router ran 12 ms late, 7 ms of that behind another router on the same core while ten cores were idle.
It then expected late timers, and gave up at 39.6 ms on calls that were 3.7 ms old. Since 474d152 it finishes early only if its pending
calls are overdue by a quarter of the deadline.

On 8 cores at 5,000 queries/s, 8ba1bb8 gave 34 degraded answers. Those examined ended at 42 to 44 ms in the same way, after waits of
6 to 14 ms for one core while about two others were idle.

## A region's return

A router starts faster than its storage nodes. At 8ba1bb8 on 8 cores, a return gave 25 blank answers; those examined came from routers that were not ready.

| Option | Decision |
|---|---|
| An unready router refuses reads | Not built: a client with no other router would get errors for up to 2 minutes instead of degraded answers |
| Clients probe `/readyz` after a failure | Built, but a client that starts with its region has seen no failure |
| An unready router also marks its responses | Chosen. It moves clients away from a stopping router too |

The load generator had waited for `/readyz` only on its existing connections, and now does so for new ones.

`--items 1000000 --rate 42000 --duration 4s --scenario lose-region` at 44f9603, under perf: the return had 0 blank and 31 incomplete
answers, against 44 and 6,221 before these and the routing changes. The other two regions refused 4,999 of 242,356 queries: they carried 1.5 times their load
and supplied the backlog, on the cores where three nodes were starting, and the host withheld 3.3 cores.

## Pauses of one core

Groups of 30 to 290 answers were late although their router had sent them in time. The load generator now reads the kernel's receive time, and they count as `late_by_read_delay`.
A temporary log showed its sleeps of 0.5 ms lasting 15 to 60 ms, on cores that no node uses. In the one case with a scheduler trace, a management process of the virtual machine,
at nice -10, took that core, and the generator's thread ran again 60 ms later. These answers still fail the gate.

At 5f9dcda, 20 of 20 verify runs passed (seeds 501960151 to 501960170). At 42b8b68 the same host had become busy, and seeds 907568151, 907568153 and 907568156 had
five late answers. Each coincided with steal time, but none was traced, and the series was not repeated.
