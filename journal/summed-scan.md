# Making a scan of summed boosts shorter

## Problem

After [the first round](summed-boosts.md), a For You page with ten topic boosts still took 6.9 ms on a node with 62.5 million items, and no top tier proved one.

Counting by group showed where the time went. The group of topics scanned 3 million ranks to propose 43, so nearly all of a scan only proves that nothing is left.
The followed group scanned 7.6 million and proposed 14,500, nearly all of creators who already had their two hits.

## Each change

`BenchmarkDense` with the newest 10 days of 62.5 million items, which have the full density, and one of the first four pages of a scroll. The figures are CPU µs: the median and the worst of three runs.
The variants alternated in one process on a busy machine, and their answers had equal checksums. Each row includes those above it.

| Change | Limit 100, as the first call had | p99 | Limit 50 | Limit 10, as other calls have |
|---|---|---|---|---|
| Before | 7,409; 7,577 | 35,204 | 3,017; 3,201 | 1,544; 1,768 |
| Dropping the lists that cannot be among an item's three | 6,184; 6,717 | 31,288 | 2,402; 2,541 | 1,497; 1,709 |
| Reading only the sparse lists once the bitmaps alone cannot suffice, and probing those | 6,285; 6,508 | 32,685 | 2,169; 2,387 | 1,219; 1,274 |
| A minimum sum for each followed creator, from its last hit | 4,403; 4,606 | 11,449 | 2,015; 2,241 | 1,166; 1,216 |
| The first call has the limit 50, and the node raises it if its own page needs more | 2,070; 2,221 | 6,249 | | |

The node raised the limit for none of 400 pages. The first round had rejected MaxScore, because 50 candidates of a window touch most of a bitmap's cache lines.
A posting's signature now rejects most candidates first, and a window that still has many reads the bitmaps.

A weighted source adds one list for each key with a positive weight. On a segment of 30,000 items without a head, a page then reads 43 rows instead of 698.
One run at a third of the full density, under the rate profile, took 392 µs instead of 676, with a p99 of 0.9 ms instead of 3.4. Most such pages end within a head, where nothing changes.

## Why the top tier proves none

Only 5.5% of these pages lie wholly among the best 215,000 of 62.5 million items, and 14% of all hits are beyond them. So no better bound can prove more than that.
Such a page really has an item with three of the viewer's topics and few views. The more items there are, the more of those exist, and the fewer score units a copy spans.
A bound that needs no hit's rank would have to cover the 5 million ranks that the scan reads, which is 1.4 GB in each router.

| Also considered | Outcome |
|---|---|
| Giving the first call the top tier's minimum scores | Not built. Even the final thresholds, which no tier knows, gave 1,951 µs against 2,070 in the same runs: the scan's depth follows the last hit, not the first threshold. The reply would no longer be exact by itself |
| A rule for each topic | Not built. By an estimate, a topic of 1 item in 1,000 needs 5,000 items to reach that depth, and there are 1,000 topics |
| Negative weights in the scan | Not built. Leaving them out only raises the bound |

## In real processes

The run with 62.5 million items was not repeated. These are single runs with 20 million items in two regions, and every process on the same 4 cores of a busy machine.

| Run | Good | CPU of a page on the node |
|---|---|---|
| Before, 200 pages a second, no writes | 94.0% | 5.2 ms |
| After, 500 a second, no writes | 99.96% | 2.2 ms |
| After, 500 a second and 9,375 ops/s, with 5 of the machine's 32 cores idle | 59.8%: most of the rest were refused, and 11 were blank | Not separated |
| The same with a newer router and 14 cores idle. Its answers were not checked | About 98.5% were complete and in time | 2.3 ms with the writes |

`for-you` was 100% good under those writes, and 640 final answers equalled brute force. So 99.9% under writes is not shown for the topic boosts.

Long searches get 2 of a node's 3 cores. Giving them all three under a flood of these pages answered 506, 499, 723 and 752 a second, against 448, 393, 633 and 779 in alternating phases.
The router's core was saturated and refused half of the feeds beside them, so the trial could not show whether those are delayed. The share stays.

## What stands in the way

The scan is now about a third of a page's time on the node. Rows take a sixth, the head a tenth, and the call and its yields another sixth. The two groups read the same ranks one after the other.
The p99 of 6 ms is above the aim of 5. Lists for pairs of keywords remain the way to a page of under 1 ms.
