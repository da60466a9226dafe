# Counting matches, and explaining omissions

## Problem

A search box shows the number of matches. Counting one hashtag by scrolling took 153 queries. A count must be exact up to 10,000 and typically within 3% above,
keep a deadline of 50 ms for half of 62 million items, and never change the hits or the coverage.

## Where a count runs

| Option | Outcome |
|---|---|
| In the calls of the page | Not built. A slow count would make the page's shards missing, and the top tier could prove no page that has a count |
| Beside the page | Not built. It needs the viewer's lists first, competes with the page for the turns of long searches, and is wasted on the third of searches whose page is short |
| **After the page, in its remaining time** | A short page is its own count. It costs a second round trip, and a page that waits out its deadline gets only a lower bound |

A reply has its tally by shard, because hedged calls overlap, and the router takes only some shards of one. A stale replica counts only for a shard that the answer names as stale.

## How a node counts

| Option | Outcome |
|---|---|
| Adding the lengths of posting lists | Not built. They include outdated entries and other shards, and say nothing of intersections, counters or exclusions |
| The sampler of [exploration](exploration.md), which tests rows from the shortest list | Not built. Two words of 5% each would need 90,000 rows and their texts, where intersecting their bitmaps takes 1 ms |
| Listing all candidates, and testing some | Not built. Listing 31 million ranks takes an estimated 15 ms or more |
| Testing whole windows of ranks | Not built. The matches of a filter on a counter are adjacent in the ranking, so a few windows would decide the estimate |
| **Windows for listing, and a random part of their candidates for testing** | Below |

The rounds raise the sample rate until 4,500 matches are found, or count all if that needs a quarter of them. So an estimate is at least 18,000, and chance cannot turn 10,000 into one.
A node with a part of the shards needs only that part of the sample. If the ids are so skewed that the total is an estimate under 15,000, the router asks again for whole samples.

CPU ms of `go test ./internal/engine/index -run none -bench Dense/count -nodes 1 -items 62500000 -rate=false -queries 100`, one run on four cores of a busy machine:

| Counted | As the only node: mean; p99 | As one of four |
|---|---|---|
| Everything | 1.6; 2.5 | 0.7; 0.8 |
| Half of the items, by time | 3.6; 5.4 | 1.0; 1.2 |
| A viewer's feed, with sources and exclusions | 5.3; 6.6 | 1.4; 1.8 |
| `views >= 100,000` | 1.8; 2.5 | 1.5; 3.1 |
| A search that no top tier proves | 0.3; 2.9 | 0.6; 5.9 |
| Five common words without a match | 2.4; 3.0 | 2.6; 3.2 |

What stands in the way: a condition without an index that 1% of 62 million items pass needs 450,000 rows on a single node, and ends as a lower bound within 50 ms.

## Omissions

The verdicts come in the reply that has the hits. A second read could miss a shard that the page has, and would then have no true reason to give.

A node has no tests of its own for them. It bisects the reasons with ordinary searches by id, each with a plan that lacks the later conditions. So a new condition needs one line, and cannot disagree with the page.
The price is about four searches for an id that fails, and eleven with 1,000 filters.

A wrong guess: a plan without sources was assumed to be a plain one. With a similarity it was composed, its hits went to a group, and every count was an exact 0. The conformance test found that before the feature was merged.
