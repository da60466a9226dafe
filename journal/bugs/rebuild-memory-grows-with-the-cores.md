# A rebuild's temporary memory grew with the cores

## Found by

Measuring the peak memory of a restart without saved indexes, which every upgrade causes.

## Symptom

A node with 1.3 million items, a limit of 600 MiB and `GOMAXPROCS=16` uses about 360 MiB. Its rebuild peaked at 500 MiB (median of three; worst 501), and that of 0.3.0 at 419 and 432.
At that ratio, a node that is 75% full exceeds its limit in every start.

## Cause

The memory limit bounds one segment, but an initial build indexes a segment on each processor. With many processors, that is the whole index at once.

## Fix

The parts in progress weigh at most as much as six of the largest segments. In three alternating runs the peak fell to 428 MiB (worst 440).

## Cost

A node with over five cores and more than one item for each 1.4 KB of its limit indexes on fewer cores. Those runs had five, and indexed in 0.88 s (worst 0.97) instead of 0.78 (0.97).
The cost on 16 real cores was not measured; that phase can take up to 2.8 times as long.

## The bound counted entities

That fix was not enough. A builder takes up to 64 bytes for each distinct term, and a sort 32 for each entity, whatever its size. Now:

| Memory | Bound, as a share of the limit | How |
|---|---|---|
| The builder of one part | A sixteenth | A part that exceeds it is halved. Its segments weigh more, so no compaction merges them again |
| All builders but the oldest | 9% | They wait |
| Sorted entries | An eighth | A build of more entities takes several rounds |

Peak anonymous memory in MiB of three real nodes, on data that 0.3.0 wrote, with `GOMAXPROCS=16` on four busy cores. The runs alternated, three times each. Each cell has the median and the worst.

| Data | In use afterwards | Limit | Before | After | 0.3.0, one run |
|---|---|---|---|---|---|
| 250,000 texts of 20 unique words | 208 | 280 | 463; 486 | **255; 262** | 460, and 296 with `GOMAXPROCS=3` |
| 2.5 million entities of one word and a counter | 210 | 290, and 300 in one run | 303; 305 | **262; 266** | 300 |

Indexing the first took 2.7 s instead of 2.5. The first attempt peaked at 303 and kept 240: its segments were so small that each had a half-empty dictionary, which only segments with few terms for each entity now get.
The earlier limit on postings lowered the size of all later parts for good. For memory, one long text would have done that to a whole collection.

## What remains

The vocabulary of fuzzy fields is built in one piece. With 2 million distinct words in them, a node that used 153 MiB peaked at 305 (one run; 388 before). That is about 75 bytes a word.

## Tests

`TestBuildBoundsTheWeightOfConcurrentParts`, `TestBuildSplitsPartsWithTooManyDistinctTerms`, `TestOnlyTheOldestPartGrowsBeyondTheMemoryOfABuild` and `TestBuildBoundsTheEntriesThatItSorts`.
