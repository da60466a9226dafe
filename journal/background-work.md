# Background work at the peak

## Problem

Runs of 10 s on 1 million items passed every gate at 30,000 queries/s. Runs of 60 s on 10 million did not, and at 60,000 they were 50 to 82% good.
[The tail of storage nodes](storage-tail.md) had shown that a full core makes the tail, but not what fills it only in the long runs.

## Method

All runs have 32 nodes a region on one 32-core machine. `perf` attributed each few seconds of the nodes' time to a kind of work. A temporary build logged each index compaction,
garbage collection and refusal, and changed one setting every 2.5 s within a cluster. The same host's speed varied by a fifth within a minute, which the routers' CPU time at a fixed rate shows,
so only large differences mean anything.

## What the long runs had

| Cause | Evidence | Change |
|---|---|---|
| The import was not saved yet | In a run with 9% good answers, writing the import's sets took 13% of the nodes' time and compacting them 6.5%. The benchmark's wait for background work had ended while 7 to 8 cores waited for the disk, because it read only CPU time | It counts that wait too. Its limit of 30 s is unchanged. This corrects the measurement, and makes no server faster |
| Pebble rewrote each store every two minutes | Four checkpoints of about 8 MB led to a rewrite of 116 MB, and of 68 MB in the viewer copy. That was 5% of the nodes' time in a model of an eighth of the peak, and comes to 150 MB/s on the disk of 96 logs | [Up to 15 small checkpoints share a compaction](#delayed-compactions) |
| Index compactions fall due together | All nodes get the same searches and equal shares of the writes. Their compactions started in seconds 5 to 9 and 30 to 36 of each run, and hardly any between. Routers rebuild 100,000 to 200,000 entries every few seconds, on one of their two cores | They pause for 4 ms whenever other work needs the processor |
| Time slices of 0.3 ms | This kernel ends slices by a high-resolution timer, so six nodes of a core take turns within one frame or batch, and all finish last | 3 ms where nodes outnumber 16 or more cores |

## Each change

| Change | Measure | Before | After |
|---|---|---|---|
| Time slice. 50,000 queries/s, 1 million items, three alternating phases | `immediate` p99 in region a, ms | 62, 82, 301 | 78, 43, 49 |
| | Good answers, % | 96.8, 93.2, 94.5 | 94.8, 99.0, 99.1 |
| Paced index compactions. 40,000 queries/s, 1 million items, only two pairs of 40 s | Good answers, % | 99.76, 99.95 | 99.94, 99.99 |
| | `immediate` p99 in region a, ms | 45, 31 | 38, 33 |

