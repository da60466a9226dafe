# Searching a node with 62 million items

## Problem

One of 32 nodes holds 62.5 million of 2 billion items. Every figure until then came from nodes with 0.3 to 3.3 million. A third of the searches have less than a page of
matches in a top tier, and each of those *unproven* searches calls every node. One took 209 µs in the index of such a node, and five common words took 10 ms.

The figures are CPU µs of `go test ./internal/engine/index -run none -bench Dense -nodes 1 -items N`, with the private caches evicted before each query. They are single runs on
5 cores of a busy 32-core AMD EPYC virtual machine, and repeats differed by up to 30%. The benchmark's checksums of the answers were equal in every row.

## Each change

With 20 million items. Each row includes those above it.

| Change | Unproven search | With `retention` | Three disjoint words | Five common words | Bytes an item |
|---|---|---|---|---|---|
| Before | 109 | 153 | 724 | 4,165 | 232 |
| A round ends once the result may be full, not after 32 candidates | 57 | 82 | 629 | 4,817 | 232 |
| Segments of 8 million entries: 4 instead of 20 | 59 | 68 | 817 | 2,412 | 228 |
| Text signatures, AVX2, chunks by the expected match rate, and probing the later bitmaps | 19 | 50 | 66 | 840 | 249 |
| A wide range is left to the rows of a selective search | | 18 | | | |

Larger segments alone gained nothing for the mean search, because they took 3 of the 12 bits of a posting's signature. They pay only together with the text signatures.
Without vector instructions (`GODEBUG=cpu.avx2=off`) the final code takes 25 µs instead of 16, 141 instead of 86 for disjoint words, and the same for five words.
So most of the fourth row is the signatures.

| Items | Unproven search | With `retention` | Three disjoint words | Five common words |
|---|---|---|---|---|
| 312,000 | 9.6 to 8.2 | 12.3 to 6.5 | 15 to 3.8 | 47 to 9.7 |
| 62.5 million, loaded in bulk | 209 to 28 | 329 to 25 | 2,343 to 102 | 10,055 to 1,778 |
| 62.5 million, imported, then 10 minutes of the peak's writes | 62 | 56 | 226 | 3,106 |

The last row was measured before bits were listed from a mask of the nonzero words, which took five words from 3,126 to 1,778 after a bulk load. An imported node has 13 segments
whose scores overlap, so a search opens more of them.

## The signatures

A search reads its shortest list, so a posting needs only the words whose lists are no shorter. The long lists, which cost the most, thereby get the emptiest signatures:
a posting of the 200th word covers about one other sparse word, and one of the 2,000th three. A sparse word sets three of the 32 bits, and a dense one a single bit, because its probe is cheaper.
Keywords stay out, and have the 9 bits of the posting to themselves. Only lists of words with at least 32 postings have signatures, which costs 20 bytes an item instead of 27.

| Also considered | Outcome |
|---|---|
| A list for each pair of language and word | An earlier trial gave 20 µs instead of 39. Not built: the index would have to know which field is the filter, and a search without that filter would merge eight lists. Reading postings, which it shortens, is now a fifth of a search |
| A signature that solves linear equations, as a XOR filter does | Not built. It would have a quarter of the false positives, for a Gaussian elimination for each posting |
| AVX-512 for the signatures | Not built. The AVX2 loop waits for memory |
| Probing a keyword's bitmap last, with more prefetches | 12.3 against 12.7 µs with 12 million items, and 20% slower on long lists. Not kept |
| Probing lists first if a chunk has few ranks | 16.8 against 15.3 µs. Not kept |

## The limit

A core of this machine streams about 10 GB/s, and a dependent miss takes 200 to 370 ns.

| Case at 62.5 million | Least time | Measured |
|---|---|---|
| Five common words: three bitmaps of 7.8 MB | 2.3 ms, or 1.6 where two suffice | 1.8 ms |
| Three disjoint words: up to 256,000 postings of 8 bytes | 100 to 200 µs | 102 µs |
| An unproven search: an estimated 7,000 postings, and nine dependent misses from the dictionary to the record | 9 µs | 28 µs |

What stands in the way of the last is latency. With 30 million imported items, a profile gave 21% to the signatures, 20% to probes, and 17% to the prefetches of the dictionaries,
which wait for page walks. Each segment's chunk is a chain of about six misses, and the chains of different segments do not overlap. Advancing all cursors together would overlap them.

## What it costs

| Cost | Before | After |
|---|---|---|
| Memory with one rank profile, including the [counters' bitmaps](counter-filters.md) | 232 bytes an item | 254, and 252 after an import, with a peak of 282 |
| Memory with two profiles | 291 | 330 |
| CPU to index 62.5 million items under two profiles | 262 s | 303 s |

The first version of the signatures made a build 45% slower: a processor commits stores in order, so the scattered stores to postings missed the cache one at a time. Delaying each store behind
a prefetch took the inversion from 16.5 to 10.6 s for 20 million items.

After the import, 4.9 million writes with 1.5 million searches took 1.0 µs each. The searches meanwhile paid for 79 s of compactions. The longest batch of writes took 3.7 ms, and the longest search 10 ms, on shared cores.

Larger segments needed four precautions:

- The best segment of a build keeps its million entries, because it has the columns and is rebuilt most often.
- A segment of short texts with many terms can exceed the 2³¹ words of its posting array. The build then starts again with smaller parts.
- A restart of 20 million items used only four processors. It now gives each one a part, and searches pay for merging those later.
- A clause's bitmap was built in one step, which could now take 8 ms. It is built in steps that yield.

## In real processes

One run of `feeddb bench --dense --viewers 10000 --sweep --rate 1500` on an otherwise idle 32-core machine: 62.5 million items, 3 cores a node, and 500 queries a second for each.
It was stopped after 9 minutes, before the For You pages and the final comparison with brute force. No answer was wrong under load.

| Scenario | Good | Resident bytes an item |
|---|---|---|
| `unproven-search` | 100% | 261 |
| `common-words` | 99.5% | 264 |
| `hidden-gems` | 93.1% | 261 |

Each node still used a core after the load without any query, probably for compactions, so the run gives no CPU time for a search. The last two scenarios kept about two cores of each node busy, which is all that long searches get.
With 16 million items on five shared cores, 700 answers of these scenarios and of both For You pages equalled brute force.

## Why a search costs more on the node than in the index

A later run gave 291 µs of storage CPU for a search that takes 28 in the index. These figures are from real processes with 20 million imported items and 3 cores, on a busy machine, one run each.
The index alone takes 20 to 40 µs at that size.

| Part, in µs of the node's profile | 500 searches a second | 2,600, the node's share of the peak |
|---|---|---|
| The search | 86 | 44 |
| System calls, mostly the write of the reply, which over loopback also delivers it | 43 | 25 |
| The scheduler, the transport and the node's idle work | 48 | 14 |
| In all | 177 | 83 |

| Cause | Evidence |
|---|---|
| The low rate | The table. Each search wakes a thread whose caches and TLB others have used for 2 ms, and shares no system call |
| Compactions after the load | 5 s after an import, a node without queries used 1.9 cores: 69% to merge segments and 22% in Pebble. A minute and a half later it used 0.02. At 500 a second, a tenth of a core is 200 µs a search |
| Small pages, which segments get if they are built while searches arrive | In the index with 30 million items, three runs each: 30 µs, worst 31, instead of 20, worst 22 |
| Overlapping segments after an import | About twice the time, as above |

So the gap is explained and not closed. The target of 60 µs leaves about 20 for the search, and with 62.5 million items it takes 30 to 60.
Huge pages under load would gain a third, but populating one [can stall a node for 30 ms](page-faults.md). Trying them until one is slow, and advancing the cursors of all segments together, are the next things to build.

## Where 342 µs went

A later run with 62.5 million items gave a median of 50 µs on the node and 342 µs of its CPU. This is one run with 6 million items, at the same 500 searches a second, with all processes on four shared cores.

| Part | µs | Evidence |
|---|---|---|
| A call that finds nothing | 106 | `hidden-gems`, whose lists are empty, takes 4 µs in the index and 106 on the node. It is a wakeup, a read, TLS and a write for each call |
| The search | 38 | The profile |
| An image of the indexes that followed the load | 52 | The profile. It takes a third of a core, for 146 s at full size, which is up to 670 µs a search at this rate |
| In all | 201 | |

So the figure was mostly not the search. A sweep now waits for the load's background work, although an image can still start later. The cost of a call does not fall with the search's,
and a node of a large region does not pay it: its calls arrive in [frames](read-batches.md), which a region of one node does not use. **60 µs cannot be shown by this benchmark at 500 a second.**

The index alone took a mean of 44 µs, with a p99 of 150, for 62.5 million imported items in 15 segments after two minutes of the peak's writes (one run, busy machine).
22% of that is the prefetches of dictionaries and lists, which wait for page walks, 19% the signatures, and 25% the probes of other lists.

## Overlapping the page walks

On a whole node with 62.5 million items, a quarter of a search was spent in the prefetches with which it opens its segments: about 250 ns each, as if they did not overlap.
A prefetch that misses the TLB seems to hold up retirement until its page walk ends, and a dictionary probe between two of them fills the processor's window.

CPU µs of an unproven search, with 9 million imported items in 18 segments. The variants alternated from query to query, for five rounds on a busy machine; the first round, during compactions, is left out.

| Variant | Median | Worst |
|---|---|---|
| Before | 56.8 | 57.4 |
| **The addresses are collected first, and prefetched back to back** | 50.9 | 51.5 |
| Also the signatures of each segment's shortest list | 51.2 | 51.7 |
| Also their next three cache lines | 50.7 | 51.2 |
