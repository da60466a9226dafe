# Exploration

## Problem

In a trial of a For You page, 8 of 1,000 new uploads were ever shown, because an item without engagement never ranks. Some positions must go to random items of a pool.
A call to every node for each page is what the top tier exists to avoid. The viewer's node is called anyway, but with 200 items on 64 nodes its part is far from a fair sample.

## Which nodes draw

`TestExplorationIsAboutUniformForEveryPoolSize` simulates 64 nodes. The deviation is that of the items' probabilities, without the sampling error.

| Option | Outcome |
|---|---|
| The viewer's node, and all nodes only if it has too few | A deviation of 41% for 200 items |
| The viewer's node if it has 100 matches, and otherwise all | Not built. If half of the nodes have that many, their items get their own viewers and a share of all others, which is three times as much |
| The router caches each node's count, and picks a node by it | Not built. The bound on the time changes with every query, and filters can depend on the viewer, so no key fits the cache. A count of 0 would also hide a new upload |
| Random priorities with a maximum, in three stages | Chosen. It needs no state and no count, and the best hits of any nodes merge as a search's do, so later stages are ordinary reads |

| Items | 20 | 100 | 200 | 1,000 | 3,000 | 8,000 |
|---|---|---|---|---|---|---|
| Deviation | 3.1% | 2.2% | 6.1% | 3.5% | 4.4% | 8.2% |
| Further calls for each page | 66 | 25 | 10 | 6.9 | 3.5 | 0.3 |

What stands in the way of cheaper small pools is the promise that positions are filled whenever enough items pass: only a call to every node shows that a pool is empty.
Those calls also join no batch. A top tier that held each pool whole, with a proof, would need none.

## The draw on a node

| Option | Outcome |
|---|---|
| Test random slots | Not built. A pool of 333 among a million items takes 6,000 rows |
| Find all matches, and keep a reservoir | Not built. The cost grows with the pool |
| Test random entries of each segment's shortest list, in rounds of rising priority | Chosen. The cost follows the entries for each match |

`BenchmarkDraw` draws 2 from a pool of 60 among a million items, and renders them: 3.6 µs by a keyword, 9.5 by a timestamp, and 21 by a counter alone, which scans its bitmaps. From all items it takes 3.5 µs.
An entity that has been written has several entries, and would be that many times as likely, so only its current one counts. Two searches by id score and render the picks, so boosts and weights have no second implementation.

## Replay

`TestExplorationReplay` runs on real processes. Random viewers get two explored hits a page, an upload is explored until its counter has reached the target, and the impressions of a page are written a number of pages later.

| Nodes a region | Uploads; target | Delay, pages | Reached the target | Overshoot in all | Median; p99; maximum | Pages with one call; calls a page |
|---|---|---|---|---|---|---|
| 3 | 1,000; 500 | 5,000 | 1,000 | 7.5% | 521; 769; 2,607 | 95.8%; 1.12 |
| 8 | 1,000; 500 | 5,000 | 1,000 | 6.9% | 522; 731; 1,872 | 90.7%; 1.74 |
| 3 | 1,000; 500 | 20,000 | 1,000 | 20.5% | 559; 1,321; 3,909 | 93.3%; 1.20 |
| 16 | 50; 800 | 200 | 50 | 2.7% | 817; 871; 871 | 0.7%; 9.72 |

Each row is one run. 5,000 pages were 1.4 to 2 s. Halfway, the impressions deviated by 7.2% with 3 nodes and 8.0% with 8, where sampling alone gives 6.3%. With 50 items on 16 nodes it was 4.7% against 5.0%.
The delay of 20,000 pages misses the target of 20%.

The overshoot in all is 2.5 to 4 times the impressions in flight. No choice that is uniform over the pool avoids that, because the last few items of a pool that runs empty get every page until their counters catch up.
A steady supply of uploads has no such end. An application bounds it by writing impressions sooner, or with fewer positions.

## Mistakes

- In `feeddb verify`, 60 of 68 explored pages with missing shards had no explored hit. Some had no reachable node, but a read that waits for a silent node until the deadline also left no time to draw. It now ends up to 4 ms earlier.
- A draw ran on a copy of the request's scope, so a node with too many long searches could not stop it.
- [An explored hit used the lists of a missing viewer](bugs/explored-hit-used-the-lists-of-a-missing-viewer.md).
