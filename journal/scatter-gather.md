# The cost of a query in the router

Every query calls every storage node of its region, so what a call costs decides how far a region scales.
The budget is 130 µs for HTTP, JSON and the calls, and 15 µs for each further node.

The figures below come from a real router process against stub storage nodes that return prepared hits: top 50,
120 bytes a hit, lists of 150, 30 and 400 ids, 32 concurrent queries, `GOMAXPROCS=4`, on a 32-core machine. They are the
router's CPU per query in µs, in three alternating one-second runs. The harness is not in the repository.

## Parsing

`jsontext` tokenizes a body once into a flat array of offsets. Validation walks that array, so `collection` may come
after the keys that depend on it, and a path is formatted only for an error. A feed query takes 5 µs and an increment
1 µs, without allocation (`go test ./internal/request -bench .`). Storage nodes render hits as JSON, and the router copies them.

In the full benchmark at 30,000 queries/s the same parse took 16 µs, and the whole router 190 to 230 µs a query,
including its writes. **That misses the budget.** The profile is flat: system calls 23%, the Go scheduler 15%, parsing 11%,
decoding and merging hits 8%. Our guess is cold caches, with 15 processes on shared cores, but pinning them gained nothing.

## Fewer hits per node

Ids are hashed, so a node's part of the top `limit` is binomial. A call asks for the mean plus 2.5 standard deviations
plus 3: 27 of 50 with three nodes, 5 with 64. If a node's last hit ranks above the merged list's last, the router asks it again
for the whole limit. That happened for 0.2% of the benchmark's queries. A shard that is still unproven at the deadline is missing.

| Nodes | Whole limit (policy `full_limit`) | Reduced |
|---|---|---|
| 3 | 120, 128, 143 | 131, 131, 112 |
| 32 | 536, 539, 579 | 487, 455, 396 |

With three nodes the router gains nothing measurable. Storage nodes do: 13.3 cores against 12.7 at 30,000 queries/s (one run each).

The first call always asks for the whole limit. Otherwise dropping one unproven reply could leave the others unproven
too, down to a blank answer, and the viewer's shard could be missing although its lists had been used. A minimum score
taken from the first reply was not built: that reply's 50th score is far below the merged 50th, so it would remove few hits.

## Exclusion lists

A node needs only the excluded ids of its own shards.

| Nodes, seen ids | Whole lists | Filtered for each call (1e88550) | Partitioned in one pass (64d3689) |
|---|---|---|---|
| 3, 400 | 117, 114, 118 | 133, 125, 123 | 131, 131, 112 |
| 3, 30,000 | 533, 487, 469 | 453, 437, 411 | 478, 391, 431 |
| 32, 400 | 484, 447, 434 | 487, 447, 459 | 487, 455, 396 |
| 256, 400 | 3981, 3676, 3711 | 3305, 3354, 3392 | 3137, 3293, 3345 |

We expected a gain everywhere. Copying 3 KB is cheaper than examining it, so a list is partitioned only if its copies
would exceed 32 KiB. One pass was kept because its cost does not multiply list length by fan-out.

## Growth

From 3 to 256 nodes, each further node costs 12.5 µs. Nearly half of that is system calls. This meets the target without
aggregator nodes, which would add a hop and a second place to account for coverage.

The request's goroutine wakes once for each round of calls, not once for each reply. A router sends about 47 routine
probes a second at most, whatever the cluster's size; reads and slow writes trigger probes of a suspect node.

Those figures hold for busy processes. In the full benchmark with 32 mostly idle nodes a region on one machine, a call cost
the router 66 µs, because each one wakes a sleeping process. Removing goroutine handoffs did not help. With one query at a
time on two noisy cores, the router took 209, 268 and 481 µs; with frames written on the caller's goroutine, 212, 277 and 363;
and with searches also run on the connection's reader, 238, 280 and 373. Neither experiment was kept.
[fan-out.md](fan-out.md) compares batches and aggregators for that case.
