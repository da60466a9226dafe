# Design review

A model that had written none of the code checked every change to a fault test, and then the structure of the module.

## Changes to fault tests

The source is the history of `internal/simulation`, `internal/verify` and `internal/meta/voter`. A change made before a test's
first commit is not visible there.

| Change | Verdict | Action |
|---|---|---|
| 1c4c5db: single-fault seeds use only the production fetch size | Weaker, and the original was right (see below) | Reverted |
| 7713e35: an old disk keeps the current shard map if any pair has changed since | Wider than the documented limit, which needs both members of one pair | Narrowed to that case |
| 906ba1a: a torn write keeps one contiguous range | Lost the case of a gap between two surviving ranges | Case restored |
| e3144f2: a node that starts inside a split needs only the ops from 1 s before it | As strict. No single-fault seed had started a node inside a split | None |
| 1c4c5db, 627fbbd: a refused token fails; a lag is checked from the start of a process | Stricter | None |
| fbdaf5b, ccf0e57: stalled calls and stores, and a varying mix of faults | More faults, with the same checks | None |
| ebf3ce2: `ranking` accepts any one of four weights | Needed once the profile changes during a run. It would miss an outdated or uncommitted weight | Left; `feeddb bench` checks exact scores |
| ebf3ce2: no final comparison after a `recovery` violation; the expiring set is not compared | As strict. Such a run already fails, and the set is new and has its own check | None |
| The voters' simulation | No limit, workload or seed was changed | None |

### The fetch size hid a real bug

Every seed was forced to a single fault and 200-byte fetches.

| Commit | Seeds that fail |
|---|---|
| 1c4c5db, which changed the scenario | 7 of 299 |
| 7d491fc, which scales fetches with the round trip | 5 of 299 |
| 27fe5fe, which stops charging a fetch for the bytes before its first entry | 0 of 299 |
| At the review | 0 of 1,500 |

Four entries a round trip are enough to recover between two faults. The eight failures were the first sign of the scan limit
bug, which then took 100,000 seeds and the 30 s convergence check to diagnose.

### Rolled-back shard maps

With membership changes in every seed, 1,500 seeds pass under the narrow exemption. They also pass with no exemption, so the limit
is derived from the protocol and has not been reproduced. The manual had required two old disks for it. One is enough if the
other member never learned of the removal, and the manual now says so. A scripted run later reproduced the loss, and a
[handoff](handoff.md) fixed it.

## Structure

| Finding | Action |
|---|---|
| The table of layers had `localcluster` and `identity` in the wrong rows, and lacked two packages | Corrected. A test compares it with `go list` |
| A cancellable sleep was written eight times, and a non-blocking send five times | Package `concurrency` |
| Tests had ten copies of an error check and six of a polling loop | Package `assertion`. Each test keeps its timeout |
| Three readers of CPU time, two of resident memory, two removals of a role | Package `resourceusage`, and `Node.WithoutRole` |
| `deadcode -test` found nothing. Counting identifiers found two methods without a production caller, and four needless exports | Removed or unexported |
| `PutSchemaIfVersion` had no test. The manual lacked the role `reader` in the topology, and the term *vouch* | Added |
| Everyday words as names: stash, victim, wasteful, ample, outsider | Renamed |

A search for repeated runs of lines found almost only import lists and declarations. The copies above were too short or too
different for it, and were found by function name.

Format versions, method numbers, request limits and the server's flags agree with the manual. No protocol package reads a clock,
starts a goroutine or opens a file.

## Left as it is

- `statuspage` imports `localcluster` for its fault buttons, so the server depends on the launcher's package. Both are in one binary.
- Four packages replace a file through `renameio`. Each call is one line, and they differ in the durability that they need.
- `meta.Cache.Install`, `query.NewKeyList` and `schema.KeywordsValue` are called only by tests, in other packages.
- `client` keeps its own sleep, because it imports nothing from `internal/`.
- *Vouch* and *seal* are terms of the protocol, which [the manual](../docs/internals/replication.md) explains.

## Second review

It covers the commits after 11f0ca3: packs, the direct-I/O log, edits without a disk read, the list cache, heads, keyed hashes,
handoffs, idle ticks, the event loop, admission and the load generator. Reading them found no data loss, wrong answer, deadlock
or leak. Twelve concurrent packages passed under the race detector at 23c1fc3.

| Finding | Evidence | Outcome |
|---|---|---|
| A query that missed the list cache blocked its connection's reader | One 300 ms load delayed two other calls to 304 ms. The benchmark preloads the lists, so it did not show this | Fixed in d5b6a03. That fix could start a second reader, which bbd5a74 fixed. One test fails for either bug |
| A handoff treated a gap as permanent although the sender could fill it | Traced in the code | Fixed in d50dd23 |
| The index's 44-bit sequence number wrapped silently | Traced in the code | It panics |

| Changed test | Verdict | Action |
|---|---|---|
| The routing model measured latency from a start that the router can move | Weaker | Restored in 2a8c4d2, with a bound on the extension |
| 2a8c4d2 removed `TestDelayOfRouterGivesNoBlankAnswer` | Weaker | Restored in 64dcc61 |
| The list cache's check that writes in order cause no miss ran for one seed | Weaker | Restored in c72beb2 |
| The head growth test required one doubling instead of two | Weaker. The original could not pass with 12,000 entities | Two doublings again, with 24,000 |
| The load generator returns to a router only after `/readyz` succeeds | Easier for a router's restart and a region's return. The Go and Python clients do not wait | Left, and [documented](../docs/benchmark.md) |
| A planted bug may fail other checks before the one that it targets | Looser in order only. The guarantee and the 5,000 seeds are the same | None |
| Simulation: single faults now also run with membership changes | As strict for each seed. Seeds with a single fault alone fell from 15% to 9%, and the regression seeds no longer replay their original runs | None |
| No exemption for old disks; `ranking` checks weights; a kill during a move; a slow disk in the far region; merge time includes digests | Stricter | None |
| The checker's decoder and cache, the rate search, `TestEachGateCanFail`, the store's model test, the CLI's usage test | As strict | None |
| `WaitUntilReady` ignores a drained node's exit while no router answers | As strict. That branch never reports readiness | None |
| The verifier's truncation and corruption skip trailing zeros | As strict. They would otherwise often hit only preallocated padding | None |
| The transport's pacer test | Removed with the pacer | None |

Left as it is:

- A dead node that has not been drained suspends reclamation without a bound. An alert reports it.
- `eventloop` and `bench/taskloop` were both coroutine loops, until 5880004 merged them.

## Third review

It covers the commits after 450ee87: pooled coroutines and connection buffers, fallbacks, relays, batches, admission, merges of
several packs and set operands, log padding, segment builds and the clients' failover. Reading them found no data loss, wrong answer,
deadlock or leak. Seven concurrent packages, and the store's tests of packs, passed under the race detector at 171b2aa or 657c711.

| Finding | Evidence | Outcome |
|---|---|---|
| A hedge to a relay counted as one call, in the budget and in the benchmark's gate | 15 to 19% extra calls in the routing model, with a third of 64 nodes slow | Fixed in 926ce81, with a test |
| A backlog under 24 million entries got at most two workers, whatever its entries cost | Calculated: about 50 s for 5 million uploads | Fixed in 657c711. Such a merge was not timed |
| Packs gained a checksum without a new version | Traced in the code | Version 2 (657c711) |
| No test gave the nonblocking first read an incomplete TLS record | | Added in 171b2aa. It passes |

| Changed test or harness | Verdict |
|---|---|
| `feeddb verify` gives routers and itself a shorter time slice, and its new results are from pinned cores of one machine | **An easier environment** for the timing checks, whose limits are the same. The 16 runs before 3b520c5 also had lower nice values |
| The load generator stays off the routers' cores, and opens new connections to ready routers | **Easier.** Both clients now wait for `/readyz` too. [overload.md](overload.md#smaller-changes) gives the gain of the first |
| The generator reads local storage nodes' CPU time from `/proc` | The same counter, with less load on the nodes |
| The generator may open more connections, and does not repeat a failed dial | Stricter |
| New gates for blank and late answers in `overload`, `pause-router` and `restart-routers` | Stricter. The last two excuse answers that a stopped router made late, an exception that was widened once after it was added |
| The simulation accepts a damaged pack only on a damaged disk, and must apply several packs together | Stricter |
| The routing model loses probes, counts discarded calls as hedges, and expects more of a delayed router | Stricter. Lookups may now overlap the other calls of a round, as a fallback requires |
| The test of a paused origin expects `unknown` for a mixed batch, and failover for increments alone | Follows the new behaviour. Its limit fell from 1 s to 650 ms |
| `FuzzParse` no longer compares `Validate` with decoding | As strict. `Validate` is now a checksum, which a test of every flipped bit covers |
| The merge pacer's lower bound of 0.985 | Stricter than 0.98, and still below its first value of 0.99 |
| The tests of router order, readers' shares, set merges and the generator's loop; the planted bug in packs | As strict |

Left as it is: `index/search`, `routing/schedule.go` and admission have many tuned constants, and several of their changes were not timed alone.
