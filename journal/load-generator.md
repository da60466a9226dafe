# The load generator for two classes of write and 2 billion items

[benchmark.md](benchmark.md) has the first design. This entry has the changes of 0.4.0. [core-assignment.md](core-assignment.md) covers the launcher.

## Checking that a hide shows in the next query

One op in 200 is an `immediate` hide or follow, and must show in its viewer's next query.

| Option | Verdict |
|---|---|
| Let the history require the op of every later query in that region | It checks nothing. With 200,000 viewers that query comes about 12 s later, when the op is settled anyway, and a random item is hardly ever in the page |
| Send an extra query after each such write | It adds 2.5% to the queries, which the rate would not count |
| React to a hit of a recent feed, and give the region's next scheduled feed to that viewer | Chosen. The rate is unchanged, viewers stay uniform, and the feed follows the acknowledgement within a millisecond at the peak |

The first version reacted to a feed's first hit. A test that delays follows by 50 ms then passed: the first hit's creator is usually followed already, since that is why it is first.
The reaction now takes the first hit without the follow boost.

`own_writes` is not a correctness gate, because a hedge to another region may lack the write.

## Handshakes made overload permanent

The first runs of the new workload at 60,000 queries/s on 32 nodes gave 0.06 to 8% good answers in six runs, with 0.3.0 and with its successor alike. The routers were overloaded at that rate in any case,
but the earlier workload had given 38%, and 15% of the generator's profile was TLS handshakes.

A pool had connections for 60 ms of requests, and opened another for each request that found none. So one pause opened thousands, each of which cost the generator about 0.5 ms,
and a router its side of the handshake. That delayed more answers, up to the limit of 27,000 connections.

Pools now start twice as large, and grow by at most 100 TLS connections a second for each kind of traffic. A request's wait for a connection still counts as its latency.
Connections that a restarted router closed are reopened without a limit, because `restart-routers` tests exactly that.

| Four shared cores, 3 nodes a region, the same servers, one run each | Before | After |
|---|---|---|
| 1,500 queries/s | 0% good, p50 7.3 s | 100% good, p50 1.3 ms |
| 2,500 queries/s | 13% good, p50 6.6 s | 100% good, p50 1.9 ms |
| 4,000 queries/s, which is over the capacity | 0% | 0% |

An application whose pool grows without a limit can do the same to its routers.

## The generator's CPU

At the peak it uses 3.5 to 4.3 cores, 1.5 of them in system calls. A traced query spends 0.9 ms in it, and the slowest 1% about 2.7 ms. Nearly all of that is its polling interval.

| Share of the request path, at 6,000 queries/s on four cores | |
|---|---|
| Sockets and TLS | 43% |
| Checking answers | 16% |
| Writes, without their sockets | 4% |
| Decoding answers | 7% |
| Drawing and encoding queries | 5% |

The largest single items that could go are the checker's logarithm (3%) and a hand-written parser for the response header (3%). Neither would free a core, so I built neither.
One request to a connection, and so two system calls a query, is what the clients do.

One pause did go. The reading of 100 local nodes at the start of a phase took 60 ms in one piece (30 ms measured with 48), at a higher priority than the nodes pinned to that core. It is now spread out, apart from the CPU times.

## Two billion items

| Obstacle | Change | One of 16 generators at 2 billion items, without a cluster |
|---|---|---|
| Every generator had 48 bytes for every item | It keeps only its partition | 6.1 GB for the items. Recording them takes 57 core-seconds |
| Viewers' seen sets came from a scan of all items | Items are visited by descending views, until the newest item could not reach the top | 5 s |
| A check for omissions must end within 0.5 s, and scanned a tenth of all items | Above a million, it scans the 65,536 best initial items of the language, the trending items, the latest uploads and a random range | 16 ms of CPU, and at most 50 ms in 40 checks |
| The final check read every item three times | Above 50 million, it reads every written item and 5 million others | 2 s to list them |
| Brute force generated a caption for each item and search | Samples are sorted by their lowest score, and a caption is generated once | 113 core-seconds for 600 queries with made-up cutoffs |

The sampled check for omissions can miss an item of middling popularity in a rare search. The final brute force still covers all items.
These changes have not run against a cluster of that size.

Reading the final counters used one router at a time, and took 9 s for 2 million items. It now uses all routers at once.

## A dense node

One node a region with 62.5 million items is not a thirty-second of a cluster: the routers' top tier would hold 32 times more of its items, and they would ask it for whole pages.

| Option | Verdict |
|---|---|
| A top tier of a quarter of the size, with searches of limit 5 | It proves the same share of searches, but changes a server setting for every scenario of the run |
| Estimate each search's selectivity from word frequencies | It works only for independent words |
| Count each search's matches in 215,000 captions, keep those with under 20, and bypass the tier | Chosen. It keeps two thirds of the standard searches, which is what full-size routers failed to prove, and works for `--real-text` too |

A run of `node-share` lets each feed search the node with limit 7. That stands for the viewer's lookup, and for the few percent of all feeds that call every node.
There is no scenario for purges, whose cost comes in later compactions.
