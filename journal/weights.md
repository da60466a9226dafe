# Weights

## Problem

A viewer's interests change with every swipe. Without a field for them, an application read them in one query and sent them as sources of a second, at 21 times the CPU of a feed.
The field must be a map of decayed counters that replicas agree on bit for bit. It must take a `set` and a `null`, stay on disk, and forget old keys without consulting a replica's clock.

## The `set`

| Option | Why not |
|---|---|
| As for a counter: the origin subtracts the increments that it has, in a register | The origin reads the map, and the op grows to its size. A `null` doubles a map instead of freeing it, so a full one stays full, and cleared interests stay on disk. It also needs the barriers, the held streams and the clearing records of counters, for each key |
| Tag each increment with the last `set` that its origin knows | Every increment needs a read, and two copies of one get different tags |
| Cancel by the time of the `op_id` | A client's clock would decide the order |
| **Each write is an element of a set, and a `set` cancels those with earlier stamps** | Chosen |

The first three were rejected on paper. With the last, resends, provisional stamps, packs, snapshots, erasure, retention's tombstone and the size limit are those of sets, and the log and replication are unchanged.
An increment counts once because its copies are one element, and not because its identity is known.

It costs two things. A `set` also cancels earlier increments from the other side of a split, where a counter keeps them; for "reset my interests" that is the better answer.
And increments stay separate until the horizon has passed them, about 30 hours. One of three short keys takes about 85 bytes, so an entity reaches its 64 MiB at a steady 7 swipes a second.

A sweep then folds them into one sum for each key. Sums are associative, so replicas may fold at different times. An `op_id` may be 10 minutes ahead of its stamp,
and the store's contract lets a copy arrive until the horizon has passed that too. So a write is folded only behind both, or its copy would count again.
Removing that rule was the first planted bug of `TestWeightsSeeds`, and three minutes of seeds did not catch it. The likely reason is that a horizon passes an entry only once every replica has it, and none then logs a copy.
The rule stays, with a test of the store.

## Old keys

A sum keeps four digits of 18 bits below its largest amount. One position for the whole map would drop old keys by itself, but one increment of 10^18 would then erase every other key.
So each key has its own sum, and merges with an *anchor*: the precision of an increment of 1 at the latest `op_id`. The anchor is a maximum over the ops, so it commutes with everything else.
A key whose sum equals the anchor is gone. With one new key for each half-life, 1,000 keys leave under 8 KiB.

## The lookup

A source needs the 100 largest weights as ratios, which decay does not change. So they are one more list of the viewer, and the list cache holds it.
At first every swipe invalidated that list. But a viewer swipes between any two feeds, so every lookup read the record. The cache now keeps the sums and the 200 largest keys of a viewer with increments, and follows a swipe in memory.

`BenchmarkReadWeights`, in µs, on three cores of a busy machine. The first and third columns are medians of three runs, and the second is one run:

| Keys; unfolded swipes | Read, with Go maps | Read, with one table that the cache adopts | A swipe and a lookup, with the cache |
|---|---|---|---|
| 40; 0 | 15 | 15 | 9 |
| 100; 0 | 33 | 25 | 13 |
| 100; 300 | 136 | 167 | 13 |
| 100; 3,000 | 1,602 | 1,449 | 14 |
| 100,000; 300 | 163,000 | 47,000 | 62 |

A duplicate first invalidated that state, because it may move an increment before a `set`. But the benchmark resends 1% of its batches, and 15% of the lookups of `weights-swipes` missed.
So the state now ignores a duplicate unless a `set` is under 20 minutes older than its `op_id`. A lookup takes no shard mutex, and can come between a duplicate's element and its hidden version. It then reads the record.
A review found one more order: a pack inserts its identities first, so another stream's copy can apply before it, as the duplicate. A state that was read in between counted the first copy again. It now knows such ops by their final stamps.

## The source

A weighted source is one `in` source whose gain is at most its boost. Expanding it into a source for each key was not possible, because the clamp applies to the sum, and a head holds 63 sources.
As one source, every bound, cap and proof holds unchanged. Weights are integers of 56 fractional bits, because a head adds them by key and a row by its values, and both must give the same score.

Through HTTP, from one Python client, with 200,000 items and nine nodes on three cores. Medians in ms; a feed with ten plain topics took 0.35:

| Keys | Write of the map | First query | Swipe | Query after a swipe | Entity read | `weighted_by` |
|---|---|---|---|---|---|---|
| 40 | 2.5 | 0.9 | 1.8 | 0.62 | 0.45 | 0.5 |
| 100 | 2.5 | 1.1 | 1.8 | 0.85 | 0.56 | 1.7 |
| 100,000 | 170 | 72 | 1.5 | 0.66 | 144 | 35, for 50,000 |

A map of 77 MB took 490 ms for its first query, 930 ms to read, and 7 s to import. A body with a million keys is refused after 1.6 s.

## Against a standard feed

`feeddb bench --items 1000000 --viewers 5000 --sweep --rate 1500`, with two storage nodes and a router a region, all on three cores of a busy machine. Three alternating runs of 6 s, in one process:

| Scenario | Proven by the top tier | Calls | Server CPU above idle, µs: median; worst |
|---|---|---|---|
| `feed` | 100.0% | 1.00 | 486; 808 |
| `weights`, 40 keys | 100.0% | 1.00 | 508; 754 |
| `weights-100` | 100.0% | 1.00 | 563; 743 |

Waking threads is most of that at so low a rate, so it hides the search. In profiles of `weights-swipes`, the tier's search took 0.92 s for weighted feeds and 0.34 s for as many standard ones.
With its writes, a weighted feed there took 1.15 to 1.38 times the CPU of a standard one (2,121 to 2,931, 2,454 to 2,814 and 2,486 to 3,187 µs; 1.09 to 1.40 before the cache ignored duplicates).
Ignoring duplicates cut the lookup misses of the weighted phase from 15% (91 of 601) to 2% (10 of 521). Nothing was measured at the peak rate.

One run of `weights-swipes` failed the gates `acknowledged`, `good_answers` and `late_answers` with `memory_full`, starting in its phase without weighted queries. Its answers were all correct.
A node's `feeddb_memory_growth_limit_bytes` was 93 MB (88 GB in a passing run). A runaway test had filled the machine's memory, which is the probable cause. The last ratios were measured close to that period, and need repeating.

Work without weights is within the noise. Medians of alternating runs on one core each, before and after:

| Benchmark | Runs | Before | After |
|---|---|---|---|
| `BenchmarkQuery`, µs: `feed`; `for-you`; `for-you-topics` | 5 | 19.9; 74; 104 | 21.9; 67; 101 |
| Parsing, µs: a feed; 100 increments | 7 | 2.9; 65 | 2.7; 55 |
| `BenchmarkNode`, ns: a live op; a packed op; cached lists | 3 | 1,706; 820; 824 | 1,618; 900; 730 |

The runs of one build differed by up to 85%, so a cost of a few percent would not show. `feed` ranged from 18.7 to 30.0 before, and from 20.2 to 23.2 after.
