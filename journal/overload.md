# Overload, write bursts and router restarts

## Problem

[Admission control](tail-policies.md) held 99% of the capacity in its model, but real processes gave 34 to 71%, with thousands of late answers.
`write-burst` and `restart-routers` failed alike. All three open thousands of connections.

Every run here is on a 32-core virtual machine that also runs the load generator. The six routers share 9 cores, and the generator has 5.
Hosts differed by up to a factor of two, so only the figures of one table are comparable.

## Where the time went

A profile of the whole machine with its kernel, at 450ee87 with 1 million items. Figures are cores.

| | 55,000 queries/s | 110,000 offered | 42,000 | Its write burst |
|---|---|---|---|---|
| Routers | 6.2 | 7.2 | 4.6 | 6.1 |
| Of that, sending | 1.3 | 1.7 | 1.1 | 1.3 |
| Of that, page faults | 0.01 | **0.40** | 0.04 | **0.60** |
| Idle among the routers' cores; the storage nodes' | 2.4; 5.3 | 1.2; 5.3 | 4.2; 8.3 | 2.3; 6.1 |
| Load generator | 3.4 | 5.3 | 2.2 | 4.5 |

- **Late answers came from memory.** A connection held two goroutines and two 16 KiB buffers, and a paced write its body too. The routers grew by 430 MiB
  in the overload. Their heaps were on huge pages, and fault time over growth gives 4 to 7 ms for each page, during which the event loop stood still.
  The slowest answers of both scenarios fell in their first 120 ms, while connections opened.
- **The routers' CPU bounds the good answers.** An answer costs a router about 90 us. A refusal costs about 19, of which 13 are in the kernel.
- A trace of every 25 ms tick showed two more causes. The writers' share was computed from a throughput estimate that follows peaks, so they kept up to twice
  their usual rate while queries were refused. And single tasks often took 4 ms, one scheduler tick, while the generator's unpinned threads ran on the routers' cores.

## Connections without goroutines or buffers

| Option | Verdict |
|---|---|
| fasthttp's `ReduceMemoryUsage` | Not built. It reads each request's first byte with a system call of its own, and keeps the stack and a paced body |
| An HTTP server loop of our own | Not built. It would repeat the library's handling of `Expect`, pipelining and malformed input |
| Refusing paced writes at once | Not built. Thousands of clients that resend cost more than the same clients waiting |
| Each request borrows a coroutine and a `ServeConn` call, which sees the connection end after the response | Built (70f8dfc) |

The same commit accepts on the loop, and leaves all but 16 paced batches in the kernel after a first read of 2 KiB. The next one counts a query's wait in the socket
against its allowed latency. The two had separate limits of 30 ms, which together exceeded the deadline.

Three alternating runs of 966987f, which no longer uses huge pages, against those two changes and a cheaper dial in the generator, with 200,000 items.
This host's capacity was below 55,000 queries/s. It withheld 7 to 10 cores in the phases marked *, and up to 5 in the others.

| Scenario | Figure | Before | After |
|---|---|---|---|
| `overload`, 110,000 offered | Good answers/s | 3,892; 27,371; 23,053 | 33,568; 7,636*; 33,696 |
| | Late | 202,004; 0; 10 | 0; 18,211*; 0 |
| | Growth of the routers, MiB | 433; 315; 350 | 27; 23*; 50 |
| `write-burst` at 42,000 | Late | 2,136; 4,945; 5,516 | 5*; 801*; 0 |
| | Blank | 0; 2; 10 | 0*; 1*; 0 |
| `restart-routers` | Late | 6,255; 4,548; 5,619 | 4,791*; 1,630; 1,673 |
| | Blank | 16; 30; 5 | 5*; 0; 0 |
| `pause-router` | Blank | 10; 0; 1 | 0; 0; 0 |

## Smaller changes

| Change | Evidence |
|---|---|
| A router listens only after it has grown its descriptor table and reached its storage nodes | Not timed by itself. With it, 569 answers of a restart were still late for other reasons than the outage, on a host that withheld 4.6 cores |
| `accept4` is a raw call outside the loop's mutex, 48 to a turn | Not timed by itself. With the next two rows, two restarts on a quiet host had no late answer |
| The writers' share uses the mean read rate, is 600 bytes a query instead of 800, and applies before any query is refused | Not timed by itself |
| The generator's extra threads stay off the routers' cores | 49,200 good answers/s, against 44,900 to 47,900 in three other variants on that host. **This favours the routers**, as clients on other machines would |
| The generator fills its own cores first | 4.9 to 5.2 cores at 120,000 queries/s, against 5.4 in one run without |
| The generator's pools share one connection budget, and a new connection sends its query first | Harder for a paused router: its 3,000 waiting queries now arrive on as many connections, where most used to wait in the generator |

## What did not help

Single runs of 2 s at 120,000 queries/s offered, with 300,000 items. The host's withheld cores explain more than any variant.

| Variant of 9cef688 | Good answers/s | Cores withheld |
|---|---|---|
| None | 76,600 | 0.1 |
| Rounds of 2 ms instead of 1 | 65,200 | 1.0 |
| Rounds of 3.5 ms | 70,700 | 0.2 |
| 2 ms, and routers on 12 cores | 73,800 | 0.1 |
| 2 ms, and each router on its own two | 79,400 | 0 |
| 2 ms, and a precomputed 429 without parsing the headers | 69,000 | 0.5 |

The precomputed refusal could save about 5 of 19 us, and would skip authorization. Only the run with 2 ms had late answers. The slowest of its 188 were scheduled within 6 ms
of each other and left four routers after about 25 ms, so one of the generator's threads probably stalled.

## Writers after a burst

At 9cef688 the writers' rate rose to eight times the usual one, until storage nodes saturated. f00f3ac lowers it once the calls' delay exceeds 1.5 times its earlier value.
After the burst, 99.1% of the answers were good in two runs before that change, with a p99 of 35 and 40 ms. With it 99.9% were, at 20 ms, but on another host and over 4 s instead of 1.5.

## A queue that some calls pass

On separate machines, one saturated storage node a region gave 32% blank answers and almost no refusal. Calls on idle lanes passed its queue, so the
latest replies looked prompt and the queued calls looked stalled. In the model, with one node, 40% of calls passing, and 3 s from a cold start:

| Rule | Blank of 3,063 at 1.2 times the capacity | Of 5,120 at twice |
|---|---|---|
| Before | 960 | 1,712 |
| A high mean delay is congestion too | 190 | 94 |
| Also: the region counts as congested while reads are being refused, and a blank read earns no allowance for stalls | 108 | 94 |
| Also: such a read counts as four refusals. Rejected: with 30% of calls stalling, shedding never ended | 136 | 94 |
| Instead: it adds no throughput, and stays in progress for about two ticks (eea7ea6) | 44 | 27 |

With three nodes none is blank. On real processes, with three storage nodes on one core at about 1, 1.7 and 3 times their capacity,
blank answers fell from 17, 56 and 63% to **0.9, 3.1 and 4.2%**. The separate machines were not measured again.

## Results

One run at eea7ea6, on a host that withheld 0.2 to 1.9 cores: `feeddb bench --items 1000000 --warmup 1s --duration 4s --rate 42000 --scenario NAME`,
with `--rate 60000` for `overload`. No answer was blank.

| Scenario | Good answers/s | Late | Refused or failed | Notes |
|---|---|---|---|---|
| 60,000 before and after `overload` | 55,500; 53,500 | 0 | 8,207; 12,543 | Above this host's capacity |
| `overload`, 120,000 offered | **37,600** | 0 | 328,308 | **68%** of 55,500. The routers grew by 56 MiB. Write p99 3.3 s |
| `expensive-queries` | 41,900 | 0 | 0 | All good, the slowest in 26 ms, and so were the 39 expensive ones |
| `write-burst`, and the 4 s after it | 42,000; 41,800 | 0 | 34; 155 | 4 and 8 incomplete. Write p99 3.5 s |
| `restart-routers` | 40,200 | 344 | 8,145 | Every late answer had waited for a killed router. Normal after 1.1 s |
| `pause-router` | 40,900 | 3,661 | 4,221 | **466** were not yet late when the router resumed. Normal after 0.7 s |

The goodput misses 90% where the routers' CPU is the limit. They had 0.9 of 9 cores idle, and the storage nodes 4.6 of 18. With the costs above, a router that is
saturated at its capacity keeps about 70% at twice that load. Even a refusal that cost only its system calls would leave about 80%.

A faster host gave 76,600 good answers/s of 120,000, and refused 127 queries in the next 2 s, but its capacity was not measured. With the servers on 18 cores
and the generator on the other 14, 30,000 queries/s was the highest rate with 99.9% good answers, in steps of 6,000 that each began from idle. Twice that gave 49,700 a second, none late or blank.

Three alternating runs with 200,000 items tested a pressure that rises over at least 0.2 s, instead of within two ticks, and falls as fast once no read waits.
It was kept at first (d251ecc), on weak evidence: another host had failed 14 to 20% of the queries after a step from idle to 30,000 queries/s, which this one did not reproduce.

| | Before | After |
|---|---|---|
| Refused in 1.2 s, shortly after a step to 40,000 | 0; 74; 29 | 0; 0; 0 |
| `overload --rate 45000 --duration 2s`: good answers/s of 90,000 | 48,400; 48,400; 57,600 | 44,100; 57,300; 46,900 |
| Late, none inside a router. None was blank | 0; **232**; 0 | **12**; 0; 0 |
| Cores withheld | 0.3; 0.5; 0.1 | 1.1; 0; 1.6 |

Every answer at 45,000 was good, so that is a lower bound on this host's capacity.

The 466 of `pause-router` probably wait in the kernel's accept queue, behind 3,000 connections that are late already. That queue can be read only in order.

## Two saturated cores

`taskset` gave each cluster two cores: `feeddb bench --items 100000 --rate 1000 --warmup 1s --duration 3s --scenario overload`, with about 6,000 queries in the overload.
Side by side, 3b520c5 had 198 to 459 blank answers and 3 to 19% good ones, where 450ee87 had 34 to 91 and 30 to 54%. Each row below undoes one suspect, in four runs on a busier host.

| Undone | Blank | Good |
|---|---|---|
| The routers' shorter time slice | 423 to 761 | 0 to 9% |
| Relays | 535 to 838 | 0 to 6% |
| The log's padding, its shorter commit interval and `sched_yield` | 544 to 823 | 1 to 4% |
| The shorter timeout of a read that is already late | 277 to 352 | 0 to 3% |
| **The gradual pressure** (aa3ff6a) | 60 to 96 | 3 to 39% |

A blank feed is worse than a refusal, so aa3ff6a removes the gradual pressure. A sudden rise in load can again cause refusals below the capacity.
Most answers on such a machine are still late: the load generator and the routers wait for the same two cores.

## The memory of request bodies

Bodies are read before admission, so each connection could hold 16 MiB. Those over 64 KiB now share 512 MiB.

| Option | Result |
|---|---|
| Count the bytes received | Not built. fasthttp allocates the declared length at once |
| Reserve the declared length (15f6061) | 309 MiB reserved were 721 MiB of heap, because buffers round up to a power of two. Reused buffers held 548 MiB with nothing reserved |
| Reserve the rounded size, and drop buffers over 1 MiB (cf747bc) | Kept. It first charged a body of exactly 16 MiB twice, which the black-box check found (b2cfad3) |
| Authorize after the read | Removed. 33 headers without a token excluded every large request for a minute |

## Clients that half-close

A router still refuses a write whose client has sent a FIN. A half-close and a close are the same packet, and applying the write of a client that has gone
[overwrote a newer value 20 times of 20](write-failover.md#a-paused-router). The refusal names its cause, nothing is lost, and neither of feeddb's clients half-closes.
