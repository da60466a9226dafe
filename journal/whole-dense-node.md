# Whole nodes with 62 million items

## Problem

Restarts, rebuilds and searches at this size had been measured in the store or the index alone. The targets are for a whole node under its share of the peak.

## Method

Both runs used `feeddb bench --dense --viewers 10000` with TLS, changed to run scenarios at different rates on one data set. Each was run once, so lists were in the cache and there is no worst run.

| Run | Setup |
|---|---|
| Quiet | Three regions on an idle 32-core machine, each node on 3 cores, at `333d7d77`. Its time ended before `for-you-topics`, `retention-search` and the final comparison. No answer was wrong under load |
| Busy | Two regions on four cores of a machine with a load of 30 to 80, before the batched prefetches. The second node had no rankings, and all queries went to the first. Digests agreed, 6.9 million items had exact counters, and 1,260 answers equalled brute force |

## Result

[Performance](../docs/performance.md#a-node-with-62-million-items) has the quiet run's queries.

| Target | Quiet | Busy | Outcome |
|---|---|---|---|
| An unproven search in 60 µs | 39 µs in the index, 83 with its call, 104 for the whole node. Median time on the node 46 to 51 | 57 in the index after a restart, and about 75 for a call under writes | **Missed in CPU** |
| For You pages 99.9% good at 500 a second | `for-you` 100% | Both 100% | Met |
| No hard case over 5 ms | p99 of 4.5 ms for five common words, with a maximum of 8.8. 10 ms for two counter filters until they had their index | 8.0 and 10.4 ms | **Missed in a filter's first 25 s** |
| Serving 15 s after `kill -9` | 7.8 s, with 4 minutes of writes since the image | 10.7 and 11.1 s with 11 minutes. 18.3 s while an overloaded generator and routers shared its cores | Met |
| Rebuilt in 120 s | 164 s, under load | | **Missed** |
| 270 bytes an item | 263; 273 just after a rebuild; 297 with a second profile | 254 to 259; 273 as the import ended | Met in the steady state |

In ten minutes under its share, the busy node answered 99.98% well, used 0.64 cores, and grew from 254 to 259 bytes an item. Writes had a p99 of 33 ms, or 43 for batches. A tenth of its CPU compacted the store, and as much saved an image.
The quiet nodes each used 1.2 cores in the three minutes after the import, and `immediate` writes then had a p99 of 108 ms. Afterwards it was 0.39 cores and 19 ms.

**While the killed node of the quiet run loaded its indexes, writes waited for it,** up to 6.8 s. In the second before its restart they took 93 ms. [A bug with those symptoms](bugs/loading-node-fails-immediate-writes.md) was fixed afterwards. With 4 million items, in one run each, the slowest batch during the start took 7,533 ms before that fix and 81 after it.

## What stands in the way

- **A call costs as much as its search.** A region of one node sends each call alone, and its reply's system call takes 26 µs. Larger regions [batch them](read-batches.md), which this mode cannot show.
- **A rebuild needs about 6 µs of CPU an item,** which is 125 s on 3 cores. Its profile is [flat](saved-indexes.md#installing-a-shard), and the first download and staging use one core.
- **Purges still rewrite their collection.** Pebble can cut tables at the purged keys, but 40 keys would touch an estimated 60% of a last level of 256 MiB tables. Smaller tables would exceed the limit on open ones.

## Overlapping the first downloads

An empty node copies one shard until it knows their size. The commit "Overlap an empty node's second download with its first installation" started the second download earlier, and skipped the estimate of the tables on an ample disk.
Three alternating rebuilds of 10 million items took 30.0 s (worst 30.1) with it and 28.5 (29.5) without, on four cores that the source shared. It was removed. The quiet run still had it, so a rebuild may now take longer than 164 s.
Staging straight from the network was not built, because the check for disk space needs the whole download first.
