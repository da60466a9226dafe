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

The cache sees a duplicate's element before the hidden version that invalidates it, and a lookup takes no shard mutex. So the state takes only provisional stamps, which a duplicate never has.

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
