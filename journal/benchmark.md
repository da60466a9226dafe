# Checking every answer at 60,000 queries/s

## Problem

The load generator shares 32 cores with the cluster, so it has about 100 us for one query, its
answer of 50 hits and five ops. It must not hide latency, add latency of its own, or pass a wrong answer.

## Decisions

**Ops commute.** An item has one edited revision, a delete is final, and a hash of the viewer and
the creator decides whether that pair is followed or unfollowed. The expected state then does not
depend on the order in which regions applied the ops, or on duplicates. The price is that the
benchmark never tests conflicting registers; `feeddb verify` does.

**Two states for each op, and no timestamps.** An op is sent, and later settled. Per-op times would
bound answers more tightly, but cost memory in proportion to the run. Two counters per signal
take 32 bytes an item, and the same code is the exact check once everything is settled. Ops settle
after 5.5 s, not 5 s, because the history is read after the query was served. A violated lower
bound is ignored if the answer took longer than those 500 ms.

**Items are regenerated from their index.** Only the 16 bytes that every hit is compared with are stored.

**A decoder for answers only.** One feed of 50 hits, one run on a busy 2-core machine
(`go test ./internal/checker -bench .`):

| Step | us | Allocations |
|---|---|---|
| `encoding/json` into the public types | 247 | 818 |
| The checker's decoder | 16 | 0 |
| All checks of the answer | 10 | 0 |

**Each entity has one writer.** Several load generators partition the entities, so none needs
another's history. They exchange results through the database under test.

## The generator's own cost

With a goroutine for each connection, the generator took 148 us a query at 30,000 queries/s: 33% in the Go scheduler, 15% writing,
11% reading, 11% decoding and 15% checking. The budget for 60,000 queries/s was 3.5 cores, or 58 us. All runs below are on 32 cores.

One run each at 30,000 queries/s, 1 million items, 5 s:

| Step | Generator cores | Send delay p99, ms |
|---|---|---|
| A goroutine for each connection | 4.21 | 1.4 |
| Connections as coroutines of three event loops that call `poll` every 0.25 ms | 2.79 | 14.4 |
| Also a decoder for the usual spelling of a hit, and items' immutable facts stored beside their counters | 2.48 | 4.2 |
| The same, polling every 0.5 ms | 2.42 | 7.2 |

Coroutines keep the HTTP parser, TLS and failover in blocking style, so the loops needed no second client. They were cheaper and
**less punctual**: a goroutine runs on whichever thread is free, but a loop that shares a core with a server delays its whole share of the schedule.
Routers were expected to save the cost of waking the generator. Their CPU did not fall.

Three runs each at 40,000 queries/s, 500,000 items, on a host that withheld 0.1 to 7.5 cores:

| Variant | Generator cores | Send delay p99, ms | Late answers |
|---|---|---|---|
| Goroutines | 5.15, 4.60, 5.42 | 3.2, 7.2, 2.6 | 695, 366, 0 |
| Loops among the servers | 2.70, 2.69, 2.56 | 27, 8.7, 4.5 | 1,566, 0, 0 |
| Servers kept off four cores | 3.06, 3.06, 2.82 | 30, 9.8, 3.5 | over 100, 105, 0 |
| **Each loop also pinned to one of them** | 2.92, 3.05, 2.93 | 2.4, 7.1, 2.5 | 0, 0, 0 |

Four pinned loops then saturated at 60,000 queries/s, with send delays over 200 ms. `poll` costs in proportion to the requests in
flight, so a loop that fell behind got slower. The final version uses `epoll` every 0.5 ms and a sixth of the cores. All loops take requests from
one schedule by compare-and-swap, and spare loops take what is 1 ms overdue. In six runs at 60,000 offered it used **3.74 to 3.87
cores, with a send delay p99 of 1.4 to 2.1 ms**, although the host withheld 5 to 10 cores. The servers refused 32 to 57% of those queries,
so a run with every answer costs more. These last changes were not measured apart.

The budget is missed. In the profile of the four loops, the kernel took 32 of 69 us, 12 of them in the write to a loopback socket,
which also runs the receiver's TCP. Checking took 11 us and decoding 5.

On two cores at 500 queries/s, the runtime's monitor thread was 40% of the generator's CPU. Waiting in raw system calls
lowered the total from 0.17 cores in three runs to 0.11, 0.11 and 0.12.

## Time around a measurement

Two fixed waits of 5 s let writes become visible. They now end once every node's `max_lag_ms` proves it, which also tests that figure.
A run of 500,000 items for 6 s fell from 23.5 to 15 s. With 10 million items, loading the items and the viewers took 17 and
18 s, both bound by the servers' CPU.

## Rate search

A full-length trial ends at its first late answer, since it can no longer pass. That pays for steps of 10% in place of 20%.

Plain `feeddb bench` at commit `64dcc61` ran once on 32 cores, for about 260 s. It chose **50,400 queries/s and 2,943 good answers/s per core**, with a p99 of
8.9 ms. The generator used 3.1 cores, with a send delay p99 of 0.7 ms. 56,000 for 60 s and 60,000 for 5 s failed only `write_latency`, by up to 3.3 ms.

`taskset -c 0,1 feeddb bench`, one search each at commit `fc4d1cb`, side by side on one machine. All ended in a passing 60 s trial, and
every failed trial failed `write_latency`:

| Nodes | Seconds | Server cores | Good answers/s per core |
|---|---|---|---|
| Default | 125 | 0.63 | 749 |
| At nice 5 | 160 | 0.77 | 859 |
| `GOMAXPROCS=1` | 133 | 0.86 | 1,087 |

A search at `259bcd0` passed 1,000 queries/s for 5 s, failed `write_latency` in its first 60 s trial, and was interrupted during the next.

## Off-standard costs

At 1,000 queries/s the cluster's fixed cost hid the differences. These are slopes of server CPU between 1,500 and 6,000 queries/s, from one run of
`feeddb bench --items 2000000 --rate 30000 --duration 1200ms --warmup 300ms --scenario NAMES` at commit `259bcd0` on 26 cores. The phases are short, so differences
below about 30% mean nothing. With 1% of any kind mixed into 30,000 queries/s, no standard answer was late.

| Scenario | Marginal us a query | Relative to `feed` |
|---|---|---|
| `feed` | 400 | 1 |
| `heavy-viewer` | 1,760 | 4.3 |
| `limit-500` | 1,050 | 2.6 |
| `page-after`, `page-exclude`, `no-match`, `ties` | 530, 490, 500, 490 | 1.2 to 1.3 |
| `new-viewer`, `rare-language`, `time-window` | 550, 320, 480 | 0.8 to 1.4 |
| `search`, `disjoint-words`, `chinese`, `japanese`, `thai` | 480, 420, 320, 400, 450 | 0.8 to 1.2 |
| `entity-reads` | 230 | 0.6 |

Alone, `heavy-viewer` gives 97.7% good answers at 6,000 queries/s and 66% at 15,000, where `limit-500` gives 92%. An earlier run put them at 4.2 and 3.2 times a feed.
`hot-item` costs 31 us an op, as standard ops do. At 15,000 ops/s, `single-ops` costs 336 us an op against 128 in batches; that is 11 times a batched op at 150,000 ops/s.

## TLS and a small list cache

`feeddb bench --items 1000000 --rate 30000 --duration 6s --warmup 1s --profile-dir DIRECTORY` at commit `bbd5a74`, three alternating runs:

| Variant | Server cores | Good | p99, ms | Cores withheld | Runs with every gate |
|---|---|---|---|---|---|
| Default | 12.6, 13.1, 12.0 | 100% | 14.3, 11.3, 8.7 | 0.2, 1.5, 0.1 | 2 |
| `--tls` | 15.7, 15.3, 12.9 | 100% | 13.5, 13.0, 8.7 | 3.1, 1.8, 0.0 | 1 |
| `--server-arg=--list-cache-mib=3` | 17.7, 18.3, 16.7 | 99.88%, 99.70%, 100% | 33, 37, 12 | 2.5, 2.7, 0.1 | 1 |

TLS runs at this rate used to give 0 to 32% good answers. Handshakes under load were the suspect, and they now precede the load, but that change
was not measured alone. The small cache holds an eleventh of a node's 34 MB of lists. 89 to 91% of lookups miss, at about 200 us each, and one feed was blank.
The misses were served from memory below the cache, so a real disk would cost more.

## Returning to a router

A connection that had failed over used to return after 2 s. It now waits for its router's `/readyz`, as a load balancer does.
**This makes a region's return easier**, and the Go and Python clients do not do it. The return phase of `lose-region` at 20,000
queries/s, with the same servers, three alternating runs on a host that withheld 3 to 9 cores:

| Rule | Incomplete answers | Late | Blank |
|---|---|---|---|
| After 2 s | 9,634; 12,174; 8,204 | 133; 39; 84 | 38; 280; 99 |
| Once ready | 786; 978; 78 | 0 | 0 |

`restart-routers` gave 1,000 to 2,800 late answers under either rule.

## What was wrong

- A request was counted in the phase of the previous arrival, so the first of each schedule escaped its phase's gates. The gate test
  failed on that, and was changed to plant its late answer later. The attribution is fixed and the test restored.
- Requests that were overdue behind a full pool when a trial ended were never counted.
- Connections opened during the warm-up, under load. They now open before it.
- Connections were opened before a run and left unused. The router's read timeout closed them,
  and a later request read the router's 400 as its answer. Each now sends one request when it opens.
- The first split scenario kept writing during the merge, by mistake. That showed that a merge
  beside live writes could starve, so both variants are kept.
- The region-loss scenario expected answers that are not degraded. A dead region cannot be told
  from one that is cut off and still acknowledging writes, so stale is the correct answer.
- Virtual machines of one type differed widely: the load generator used the same 4.8 cores for
  40,000 answers/s on one and for 20,000 on another. Figures from different machines do not show the gain of a change.

## What did not help the cluster

On 32 cores with 10 million items, one run each:

| Change | Good answers/s | Without it, on the same machine |
|---|---|---|
| Each storage node pinned to two cores (`27fe5fe`, 40,000 offered) | 17,500 | 19,100 before, 18,000 after |
| Each region pinned to nine cores (the same run) | 16,300 | the same |
| `GOMAXPROCS=3` in every node (`933945b`, 60,000 offered) | 31,800 | 27,700; at 30,000 offered, 718 against 730 us a query |
