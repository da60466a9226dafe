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

One run of commit `64dcc61` on a 32-core machine: `DURATION=6s FEEDDB_RATES=2500,10000,20000,40000,60000
REDIS_RATES=60,100,140,180,220,270 benchmarks/compare-redis.sh DIRECTORY`, with 1 million items. Every answer was correct.

| System | Best good/s per core with every gate | At queries/s | Best at any rate | At queries/s |
|---|---|---|---|---|
| Redis, 3 copies, pipelined | 267 | 300 | 323 | 810, 99.3% good |
| Redis, 3 copies, Lua | None passes the write gate | | 244 | 540, 98.5% good |
| Redis, 1 copy, pipelined | 378 | 270 | 378 | 270 |
| The same, in a later run at 270 to 420 queries/s | 410 | 370 | 410 | 370 |
| Redis, 1 copy, Lua | 260 | 140 | 291 | 220, 97.4% good |
| feeddb | 1,890 | 20,000 | 3,176 | 60,000, 100% good, write gate failed |

With every gate, feeddb gives 5.9 times the best figure of three copies at any rate, and **4.6 times** that of one copy. At 60,000 the ratios are 9.8 and 7.7.
Its trial at 40,000 had 346 late answers and some blank ones, which were not traced. One pipelined copy still passed at its highest rate, which is why it
ran again, beside other work. Three copies were not rerun, and their best may also be higher. The merge is a third of the pipelined variants' CPU.

The ratio depends on the rate, because both systems get cheaper under load. At 2,500 queries/s feeddb gave 884.
An earlier run with coarser rates, the earlier load generator and another machine gave Redis only 236 and 298, and feeddb 1,057.

Far past saturation the checker found outdated counters in answers from Redis's replicas, which do not report their lag.

Not tried: sharding Redis by language, which raises its capacity but not its work per core, and a client that parses without allocating.

A repeat for 0.4.0 alternated the two systems three times on the same six cores of a busy machine, with 500,000 items and 6 s at each of three rates. feeddb had 3 nodes and one router a region.
The best figure at any rate was 295, 255 and 299 good answers/s per core for three pipelined copies, and 3,705, 2,686 and 4,088 for feeddb: **12.6 times** in the median and 10.5 in the worst run.
The target of 15 is missed. No answer was wrong. Both systems lost answers to the machine's pauses, so the figures are without gates. Six cores carry only a quarter of the peak, which was not run.

A repeat at 3b520c5 on a slow host gave 1,561 good answers/s per core at 20,000 queries/s, with the write gate failed, against 294 for three pipelined
copies and 306 for one: 5.3 and 5.1 times. Its higher rates are void, because other clusters had started on the machine.
