# Redis as the peer

The comparison is worth something only if Redis is used well. `benchmarks/redis` puts it behind the same load generator and
checker as feeddb. Both get feeds only, because sorted sets for words would triple Redis's write cost.

## Layout, and what favours Redis

- A sorted set for each (topic, language), (creator, language) and language. An item is one packed string, so one `MGET` reads a page.
- A viewer's hidden and seen items are one string of 4-byte numbers, with no expiry. Follows are an integer set.
- A batch is one script call, with each item's increments summed first. One `SET NX` deduplicates the whole batch.
- Every copy fsyncs, and a write waits for two. There is no delay between the copies, and log rewrites are off.
- The pipelined merge counts as server CPU only outside its socket calls. That is wall time, so it overstates CPU on a saturated machine.

Both merges are the threshold algorithm: read the topics, take the 50th score as a bound, and read each followed creator only down to it.

## Tuning

A feed makes about 180 range reads, nearly all of them one for each follow, so the depth of the first read hardly matters. One run
each, 200,000 items, 100 queries/s, on a busy 2-core machine:

| First depth: topics, follows | Range reads in 5 s | Reply MB | Cores |
|---|---|---|---|
| 16, 4 (kept) | 91,556 | 20.9 | 0.34 |
| 8, 2 | 102,259 | 22.3 | 0.35 |
| 16, 1 | 112,432 | 20.6 | 0.31 |
| 32, 2 | 103,146 | 21.8 | 0.43 |

## Result

One run on a 32-core machine, 1 million items, 8 s at each rate:

| System | Queries/s | Good | Good answers/s per core |
|---|---|---|---|
| Redis, 3 copies, pipelined | 450 | 99.8% | 236; 342 without the merge's CPU |
| Redis, 3 copies, Lua | 450 | about 75% | 142 |
| Redis, 1 copy, pipelined | 150; 300 | 100%; 97.2% | 261; 298 |
| Redis, 1 copy, Lua | 150 | about 95% | 193 |
| feeddb | 20,000; 30,000 | 100%; 99.99% | 1,057; 1,459 |

The rates were too coarse for Redis: only the lowest was below saturation, so its best figure may be somewhat higher. The script's default
rates are now finer. The comparison also depends on the rate: Redis's cost a query is nearly constant, while feeddb's falls with
load, and at 2,500 queries/s feeddb gave only 419.

Far past saturation the checker found outdated counters in answers from Redis's replicas, which do not report their lag.

Not tried: sharding Redis by language, which raises its capacity but not its work per core, and a client that parses without allocating.
