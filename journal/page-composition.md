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
