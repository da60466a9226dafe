# An independent check of the promises of 0.4.0

## Problem

The verifier and the simulation were written with the code, and share its assumptions. So someone who wrote none of it listed the promises from the manual,
recorded what clients send and get on real processes under faults, and checked the record with a program that shares no code with the project. That program is not part of this repository.

## Method

A local cluster has 32 shards, three regions, and in each region two routers and three or four storage nodes. About 70 clients use the HTTP API, at about 450 ops and 700 reads a second.

| Data | Why an answer can be checked |
|---|---|
| 120 changing items among 24,000 fixed ones, and 24 viewers | Each has one writer, and every field is a function of its id and version. A page must be right for some version of each item and of the viewer, between the newest that a promise requires and the newest that was sent |
| Counters with many writers | Each op owns two bits of the counter, one set element and one key of weights. A read shows whether it was applied never, once, twice or partly |
| Counters that are `set`, and entities that are deleted and restored | One writer each |
| A schema | Two clients add fields with `if_version` |

After each write of an item or a viewer, both routers of the region are read at once. Ops are resent to any region and in either class, some after their acknowledgement, and some are abandoned.

| Fault | Count |
|---|---|
| One storage node killed or stopped; two; all | 39; 18; 17 |
| Restart on an empty disk; on an old one | 15; 17 |
| A router killed, paused or isolated | 54 |
| A storage node paused for up to 7 s; series of short pauses | 20; 28 |
| A storage node isolated; cut from a router, from nodes of its region or from another region | 34; 87 |
| A region cut off with 500 ms of skew for 4 to 11 s; with a kill meanwhile; for 93 s | 30; 16; 2 |
| A link between regions cut; one-way cuts; flapping cuts | 22; 29; 29 |
| A slow disk; lost packets with stalled calls | 22; 16 |
| Nodes added or drained during those faults and further random pauses | 85 |

Three runs had readers, and three had distant regions. Six had a top tier of 2 MiB.

## Results

The counts are of 14 runs of 3 to 4 minutes after the fixes below: six on dcaa5da8, four on 71ed58e0 and four on **69c4439b**. They had 1,544,496 ops and 2,345,585 answers.

| Promise | Check | Count | Result |
|---|---|---|---|
| An acknowledged write survives crashes and the loss or rollback of one disk | Every changed entity is read through every router at the end | 969,401 `immediate` and 568,740 `eventual` ops; 156,996 final reads | None lost |
| An op counts once, a refused one never, and an unknown one at most once | The bits of each counter, in every read | 733,598 ops; 387,584 reads. Of all ops, 262,829 were resent, 2,025 refused and 1,891 unknown | Holds |
| A saved batch counts once | `write --save-batch`, sent twice through any routers | 2,439 batches | Holds |
| No read shows part of an op, also with weights | Counter, set and weights agree. A hit's fields, and a viewer's lists, are of one version | All answers; 729,155 with a viewer | Holds, after fix 2 |
| An `immediate` write is in the region's next answer, or its shard is named | The required version, in entity reads, pages, counts and `omitted` | All answers; 148,178 had remote shards | Holds after fixes 1 and 3, **except for 1 answer** (finding 4) |
| A shard that is not named has every write of over 5 s ago, and `max_lag_ms` is a bound | The required version | All answers; 231,183 had stale shards | Holds |
| No result comes from a missing shard, and the coverage keys agree | The shard of each hit, by an independent xxHash64 | 27,778 answers with missing shards | Holds |
| A page is the exact top, with or without the top tier, with caps and cursors | Scores, order, and no absent item that must rank higher | 644,024 pages | Holds |
| Weighted sources | The same | 128,053 pages | Holds |
| `rerank` | The values, and no absent item that must be a candidate | 127,872 pages | Holds |
| `explore` | Explored hits are distinct, in the pool and current. The other hits are exact | 129,213 pages | Holds |
| `similarity`, with `to` and `to_viewer` | Cosines within 0.015. A page that is not `approximate` is exact | 128,420 pages, 3,909 of them approximate | Holds |
| `text_match` | Matches and relevance of one word, as a prefix or with one typo | 128,508 pages | Holds |
| `count` | Between the least and the most possible matches | 57,709 counts | Holds |
| `omitted` | The reason fits a possible version | 128,449 answers | Holds |
| A counter never reads too low after a `set`, unless it is stale | Each read | 94,759 ops; 233,049 reads | Holds |
| A write with `after`, or over 4 s later, wins. Deletes and restores keep their order | The final values, and each read of a deleted entity | 12,520 deletes and restores; 70,074 reads | Holds |
| Replicas agree within 30 s | Equal digests after the last fault and write, and equal reads through all routers | 14 runs | At most 1.0 s |
| Both sides of a split keep writing | Ops that were never acknowledged in the run with two long splits | 106,901 ops | None, but a client may resend to the other side |
| Schema changes are refused, never forked | One definition for each version. Accepted changes stay, and refused ones never show | 1,159 accepted, 742 conflicts, 83 without a leader, 17 unknown | Holds |
| An answer takes at most its deadline plus 10 ms | One run had single faults, no paused router, and three cores for the cluster and its clients | 165,725 answers | None late by `took_ms`, and 4 at the client |
| No reachable shard is missing at a deadline of 1 s | The same run, and the long splits | A quarter of their answers | Holds |
| An idle cluster, and one dead node, make nothing stale | A separate idle cluster with one node a region, after fix 1 | 2,994 answers | Holds |

Over all runs, 2,209 answers (0.09%) were late by `took_ms` and 4,085 at the client. Those runs pause routers, and four clusters shared 10 to 13 cores, so the causes were not separated.
Besides the answers, 16,980 reads got 503 `shard_missing`, 1,051 got 429, and 3,629 got no response.

## Findings

Fourteen earlier runs, with 1.4 million answers, found these. They lost no write.

| | Finding | Answers | State |
|---|---|---|---|
| 1 | [A node that had been isolated served reads without an immediate write](bugs/isolated-node-serves-without-immediate-write.md) | 6 | Fixed |
| 2 | [A query used a viewer's sets and vector from different ops](bugs/viewer-vector-from-another-op.md) | 2 | Fixed |
| 3 | [A count from another region named no shard](bugs/count-from-another-region-names-no-shard.md) | 3 | Fixed |
| 4 | [A second copy of an op hides a later write until the first copy arrives](bugs/second-copy-hides-a-later-write.md) | 3 of 3.7 million, one of them in the final runs | A known issue, with a test |

## The checker catches planted faults

Each fault was planted in copies of 200 answers of one record.

| Planted fault | Rejected |
|---|---|
| A lost write, a double increment, a partial op, a missed own write, a counter that is too low | 200 each |
| A dropped hit, a wrong score, a hit from a missing shard, a wrong count, a wrong reason in `omitted` | 200 each |
| Missing shards that are not named; stale shards that are not named | 199; 109 |

The last two leave an answer right if nothing in its page depends on those shards' absent data.

## Not checked

- Scale: the load is under 2% of the peak, the longest split took 93 s, and all processes shared one machine. SIGKILL keeps the page cache, so no write that lacked an fsync could be lost.
- That a shard which is named stale really is behind, the load of hedges, the flapping of breakers, and the latency of writes.
- Purges and erasure, retention, `ttl`, the decay of counters and weights, profiles that rank by counters or change, and `similarity.to_id`.
- The recall of approximate pages, the positions and uniformity of `explore`, estimated counts, `min_words` and `min_gap`.
- The client libraries' own resends and batches, apart from `feeddb write`. Writes without `Feeddb-Expires` or `op_id`.
- Corrupt or full disks, clock errors above 500 ms, rebuilds of dead nodes, TLS, import, export, backups, upgrades and monitoring.
