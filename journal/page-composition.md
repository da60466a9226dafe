# Exact pages under caps and summed boosts

A top 20 came from two creators, and a 60/30/10 mix took four queries. The page that users expect is a greedy selection under two caps, one by
source and one by value. Unlike a top k, it cannot be built from each node's own page: another node's hit can reject a local one, and so free a cap.

## What a node returns

| Option | Outcome |
|---|---|
| The plain order, with continuations | Not built. A source with a low boost can start thousands of hits down, and each round costs a call to every node |
| The node's own page, which the router validates | Not built for nodes. A creator's two local hits often lose to a source that is full elsewhere, and the router cannot tell that the omitted third would too. Relays use it, because their page is rarely merged with more |
| Always a sufficient superset: `limit` candidates of each group, with the value cap applied within the group | One round, but 150 hits from each of 32 nodes for a page of 50 |
| A node's part of each group, with marks where matches are omitted, and the superset on a refetch | Chosen. At most 21 hits a node in the same case. It has the two steps that plain queries have, so hedges and deadlines needed no change |

The superset suffices because each of those `limit` candidates is in the page, or its group is full, or as many other hits have its value.
A search may also stop once its own page has twice `limit` hits, since one hit can displace only two.

Dropping an unproven reply at the deadline could drop the viewer's shard while the other hits still depend on its lists. The other replies are dropped first instead.

## The search

Each group has its own traversal. A row enters its own group's result whichever traversal finds it, and the memtables are read once at the end.
Otherwise an edit that moves an item to a group that is already searched would hide it.

CPU for one search of 500,000 items under a rate profile, from `BenchmarkQuery`. These are single runs on a busy two-core machine, so each row has the plain feed of the same run.

| Design | Plain feed | `for-you` | `for-you-topics` |
|---|---|---|---|
| A float accumulator for each head entry; columns bound the sum in segments | 22 us | 114 us | 2,359 us |
| A bit mask for each head entry, and a bit-sliced count of sources in segments | 35 us | 138 us | 594 us |

Keeping the diversity key in the head took `for-you` from 122 to 114 us. Rounds of twice the size lowered its candidates from 170 to 161 and saved no time.
A plain feed on 200,000 items took 23, 30 and 37 us before these changes, and 24, 23 and 30 us after them, in alternating runs.

## What the top tier proves

The sum of ten topic boosts is about 17, and a copy spans far fewer score units. Nodes therefore report the most values that a field has had, which
leaves the three highest boosts. That count does not fall until the node restarts, so one item with many topics loosens the bound.

A static model with 10 million items, 150 viewers, first pages and no seen items gave these shares of unproven pages:

| Query | Copy of 215,000 items | Of 107,000, as with two profiles |
|---|---|---|
| `for-you` | 6% | 10% |
| The same with 5 followed hits instead of 15, and a topic boost of 1 | 1% | 1% |
| `for-you-topics` under the profile `hot` | 23% | 45% |
| `for-you-topics` under the rate profile | 98% | 99% |

Every failure of the first row was in the group of followed creators. The last row fails because rates span only about four score units,
less than three topic boosts add. An old item with the right three topics can then enter the page, and only its node knows of it.

## The cost of a page

With 32 nodes a region and 1 million items, a feed cost 728 us, `for-you` 1,978 us with 3.3 calls, and `for-you-topics` over 11,000 us with 37 calls.
The first guess, that the router searched its copy several times, was wrong: it made 1.00 searches a page.

The numbers below come from one process with the router's `Gather`, 32 node indexes, a copy of 107,000 items, and no writes or network. It ran four pages for each of 250 viewers
(25 for `for-you-topics`), and proved 94.8% and none of them. The sum of all scores was the same in every row. Each row adds one change, and gives means for a page.
On the busy machine, times varied by up to 50% between repeats. Heads also grew during a run, which favours later rows, so trust the calls and the copy's candidates most.

| `for-you` | Calls | Copy: candidates, us | All nodes: candidates, us |
|---|---|---|---|
| Before | 3.77 | 314, 262 | 754, 718 |
| 1. No page end if the caps add up to at most the page | 3.52 | 314, 279 | 663, 603 |
| 2. A scan of the head skips values that have reached their cap | 3.52 | 256, 282 | 409, 491 |
| 3. So do the segments behind it, and a restart bypasses the head for one group only | 3.52 | 216, 252 | 266, 316 |
| 4. Calls carry each group's minimum score | 2.64 | 216, 375 | 71, 202 |
| 5. Composed searches count fourfold toward the growth of a head (a new run, with a longer warm-up of the copy) | 2.64 | 216, 169 | 140, 185 |
| 6. Values are checked again before each batch, whose size follows its own group | 2.64 | 189, 145 | 116, 151 |
| 7. Tighter bounds for rates (a new run) | 2.64 | 123, 134 | 62, 138 |

| `for-you-topics` | Calls | Copy: candidates, us | All nodes: candidates, us |
|---|---|---|---|
| Before | 39.2 | Not searched | 6,730, 5,651 |
| 1 | 35.3 | | 4,250, 6,164 |
| 2 | 35.3 | | 2,780, 3,913 |
| 3 | 35.3 | | 2,393, 3,075 |
| 4 | 33 | 1,582, 2,034 | 563, 2,205 |
| 5 | 33 | 1,549, 1,927 | 653, 2,595 |
| 6 | 33 | 1,478, 1,915 | 600, 2,502 |
| 7 | 33 | 173, 326 | 503, 1,707 |
| All but 4 | 35.3 | Not searched | 2,223, 3,260 |

Before change 1, a node ended its reply once its proportional part of the page was full, often at its first hit of the lowest source. Each node with such a hit in the page was asked again.
The other refetches came from a few frequent creators who filled a node's part of the followed group. With minimum scores, a call can afford the whole cap of that group.

Change 7 was the surprise. A bound is the score at a fraction of its rank, and with a fraction that falls to 0.25 the product peaks at 59% of the ranking. All worse ranks shared one bound,
a head ended there as it does before ties, and a search that passed the score at 29% read all of the rest from the segments. A copy is short, so that was common.
Rates now use 0.75. On one node, 12,466 standard writes then added 376 entries to the ranking instead of 333. Other profiles keep 0.25, because every view uses their slack.

| Also considered | Outcome |
|---|---|
| Deferring the head's candidates until no unread entry has a higher bound | 187 candidates instead of 189, and no time saved. Removed |
| Six spare candidates a group instead of three, against repeated searches | 247 candidates instead of 216, and there was no repetition to avoid. Removed |
| Ending the copy's search at the bound of its tail | Not built. The copy holds little below that bound, and minimum scores need the candidates of unproven groups |

`for-you-topics` still calls every node, so it cannot approach the cost of a feed.
