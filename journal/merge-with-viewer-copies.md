# The merge after a long split, with viewer copies

## Problem

`feeddb bench --items 10000000 --nodes-per-region 3 --rate 30000 --duration 600s --scenario split --tls=false` at `873b714b`, once, on a quiet machine with 32 cores:

| | 0.3.0, [two runs](performance-0.3.0.md#a-10-minute-split) | `873b714b` |
|---|---|---|
| From the heal until no shard was stale. The promise is 30 s | 19.5, 24.6 s | **55.7 s** |
| Until the digests returned. The target is 15 s | 24.2, 31.8 s | **63.0 s** |

Counters were exact. The storage nodes used 13.9 of their 15 cores, so the merge took about 590 core-seconds beside the queries. Nobody had run a long split since viewer copies and saved indexes were added.
Writes also stalled six times for 0.2 to 1 s, all in the last 32 s of the split. That was not traced, and other programs may have been using the disk.

## Method

A temporary build divided the write buffers, the outbox and every threshold by 16, and ran a sixteenth of the shards, items and backlog on six busy cores. `perf` followed the nodes from the heal.
Each shard then has its real backlog. Work that follows time instead of the backlog is understated, and so are the searches below, which follow both.

Core-seconds of the storage nodes until the shards were current, from one run each:

| Part | Before | Copies get no packs; maintenance waits | And no search at a stale source |
|---|---|---|---|
| Packs | 9.9 | 9.1 | 10.3 |
| Viewer copies: the outbox, pulls, searches and snapshots | 7.8 | 4.2 | 1.7 |
| Checkpoints and compactions, those of the copies too | 9.6 | 5.9 | 4.9 |
| Index builds | 4.6 | 4.0 | 3.7 |
| Images and deltas of the indexes; sweeps | 1.9; 0.7 | 1.5; 0 | 0.6; 0 |
| All, with queries, sockets and the scheduler | 58.6 | 40.3 | 35.3 |
| Current after | 15.5 s | 10.9 s | 10.0 s |

The last run had 7% more backlog. The packs themselves cost what they cost in 0.3.0: 3.0 against 2.9 core-seconds for 3.6 million ops.

## Causes and changes

| Cause | Change |
|---|---|
| Each pack was expanded for the outbox, and a copy applied its entries one by one. Copies that fell behind installed snapshots of shards that were still being merged, some twice | A node that merges over 8 million entries keeps packs from its outbox. A copy serves no stale shard, so it loses nothing until the merge ends |
| A new gap makes a copy search its source's whole outbox every 100 ms. In a merge every source has new gaps all the time | A stale proof opens no gap |
| Once two regions were current, the third's copies searched those | A node closes its own copy during such a merge, and for 10 s after it. That was about 1 of the last column's 1.7 |
| Images of the indexes and sweeps ran during the merge, and after 30 s large compactions joined them | All wait, for up to a minute |

The first guess was the snapshots, which were an eighth of the copies' cost. The searches showed only once the rest was gone.

With all of them, at a 32nd of the size, in three alternating runs on six busy cores:

| | Before | After |
|---|---|---|
| Current after, s | 3.68, 4.73, 4.49 | 2.90, 2.67, 3.19 |
| Storage nodes' core-seconds | 12.5, 17.3, 15.6 | 9.2, 9.2, 10.0 |
| Digests returned after, s | 4.03, 5.12, 4.97 | 3.18, 2.95, 3.47 |

Slices of 1.5 ms between a worker's yields, instead of 0.25, gained nothing: 3.99, 3.94 and 4.72 s against 2.89, 4.09 and 3.93. The machine was busier then, which also shows how far these figures move.

## The whole split afterwards

One run of the first command at `3e287f38` is **not a valid measurement of the target**. Its nine storage nodes shared about 30 GB of free disk, instead of 70, and refused writes with `disk_full`.
So they acknowledged 149 of the 180 million ops, and the generator resent 2.8 million batches, which also made queries late. The same load also took a third more CPU before the split than in the first run.

| | At `873b714b`, 180 million ops | At `3e287f38`, 149 million |
|---|---|---|
| Until no shard was stale | 55.7 s | 27.9 s |
| Until the digests returned equal | 63.0 s | 34.5 s |
| Answers without a missing shard, during the merge | 99.95% | **89.2%**, and 36 feeds were blank |

Counters were exact in both. In proportion, the whole backlog would take 34 s, so **the promised 30 s are not shown with 3 nodes a region on one machine**.
The worse answers during the merge were not traced; the top tier proved only 62% of the feeds meanwhile. [With 64 machines a region](full-size-3.md), the code before these changes took 17 s.

## The price

After a large merge each copy installs snapshots, one shard at a time. That costs about as much as applying the entries would have, and a lookup has one copy in its region until then.
A small backlog still goes through the outbox: a node with 62 million items gets 2 to 4 million entries in such a split, and its viewers are gigabytes.

| Not built | Why |
|---|---|
| Send the copy a pack with only the viewers' rows | It needs a format for omitted rows, and the copy would still compete with the merge |
| Discard the saved indexes when a large merge begins | It would save 5%, but a crash in the merge would then always rebuild them |

## What stands in the way of 15 s

Fifteen cores give 225 core-seconds in that time, of which the queries take 50. Scaled up from the table above, packs take 160, checkpoints 50 and digests 45.
On a quiet machine [packs took 81](merge-latency.md#where-a-whole-merge-goes), checkpoints 20 and index builds 23, which with the digests leaves nothing for the transfer, the top tiers or a tail.
The profile of the packs is flat. Meanwhile 11 cores of the routers and the load generator are idle, which storage nodes on machines of their own could not use either.
