# The index under moving scores

Heads, memtables and prefetching have changed since: see [index-search-cost.md](index-search-cost.md).

## Problem

A feed needs the exact top 50 of about 175 terms while 87,000 item writes a second reach each node.
Searches must neither miss nor repeat a moving item, and must not wait for writers. The memory target
is about 220 bytes an item, of which the values and the id table take about 150.

Unless stated, times are CPU time of `go test ./internal/index -run none -bench NAME -items 10000000`
for one of three nodes (3.3 million items), as medians of three runs on a 32-core virtual machine.
Several benchmarks ran at once, and runs differed by up to 20% in `Mixed` and 90% in `Query`. Candidate counts hardly vary.

## Options for the order

| Option | Outcome |
|---|---|
| One mutable list per term, ordered by a quantized bound (the starting design) | Not built. An item has 13 postings. At 8 bytes each plus slack they exceed the memory target, a move is 26 list updates, and readers need locks or versions on every list |
| Immutable segments in score order, with a memtable for items that outgrow their bounds | Chosen. A posting is a 4-byte rank, a common term is a bitmap, words intersect as sorted integers, and a search needs only one pointer for its snapshot. Restart, merge and profile change are the same code |

The price is that a merge indexes an item again, about 2 µs each time. That is negligible under the
standard writes, and is the largest cost of an import.

## How loose a bound is

The starting design quantizes scores. A fixed quantum makes every item of a large tie a candidate, so
slack is defined by rank instead: the bound of rank r is the score at rank r times a factor, which falls
from its top value to 0.25 with the relative depth d. `BenchmarkMixed` at 6c7e6b1, limit 50:

| Top factor, curve | Memtables of 256 a second | Feed candidates | Feed µs | Write ns, foreground + background |
|---|---|---|---|---|
| 0.9, square root of d | 4.7 | 91 | 70 | 565 + 439 |
| 0.97, d | 6.2 | 76 | 65 | 580 + 497 |
| 0.97, d squared (chosen) | 10.3 | 75 | 62 | 607 + 641 |
| No slack in segments | 97.6 | 99 | 80 | 1,481 + 2,728 |

The first guess was far too loose: uploads and edits alone fill about 3.5 memtables a second, so
counters caused few entries. Headroom for an item that has just outgrown a bound is 1.5 times its
weighted sum. It made every item of a small collection a candidate after a burst of increments, so
searches now charge such waste to the segment, which is rebuilt once the waste equals the rebuild.

## Reading a feed

The first version (514eab1, measured at 7195c56) merged one cursor per term and segment through a heap.
It was estimated at 20 µs and took 110. The estimate assumed a useful third-level cache. On these
machines a dependent load costs 180 ns in a 4 MiB array and 370 ns in 1 GiB, and an overlapped one 8 to
16 ns. Opening and merging the lists took 57% of the time.

| Change | Its own effect |
|---|---|
| Scan columns of 16-bit term hashes in batched rounds, and open lists only if that is slow (3cc3e59) | Feed 110 to 80 µs, measured together with the best-first order of 6c7e6b1 |
| Render numbers and strings without length-dependent branches (a35421d) | Feed 80 to 70 µs |
| Tighter bounds (7241fee) | Feed 70 to 62 µs |

At 74f7820, with the limit of 28 that routers use, each mechanism was switched off by itself:

| Switched off | Feed µs | Search µs |
|---|---|---|
| Nothing | 41 | 42 |
| Columns, and so heads | 94 | 35 |
| Heads (db9aa1a) | 45 | 38 |
| The table of starts in an exclusion list, for a binary search (db9aa1a) | 46 | 43 |
| A boost table of at least 48 entries a term, for 20 (74f7820) | 44 | 43 |
| Signatures in postings (160e458) | 42 | 52 |

Heads gain less than the estimated 20%. Feeds that use them open no segments, so fewer merges are
triggered (576 against 769 ns a write), and searches meet 8 segments instead of 6.

Deferring flushes while no search arrives (db9aa1a) cut a live load from 14.1 to 9.6 µs an item. An increment of
one viral item takes 0.24 µs.

Not adopted:

- A prefetch instruction. In a C loop with 37 ns of work per item, batched loads took 58 ns an item,
  batched prefetch instructions 46, and pipelined ones 39. Go offers it only through assembly.
- A bitmap of further hash bits in each entry of the boost table. It halved the false candidates of
  viewers with rare interests (150 to 78), but the scan loop grew to 33 instructions an element and no
  time was gained. A larger table gives most of that.
- Postings partitioned by language, as the starting design suggests. Not built: it needs to know which
  field is the filter. Bitmaps, signatures and heads find that by themselves.

## Queries off the standard workload

| Case | µs at 7195c56 | Cause | Change | µs at 6c7e6b1 |
|---|---|---|---|---|
| Counter filter that matches nothing | 390,000 | Counters have no lists | Zone maps of bit lengths | 83 |
| All scores tied | 4,845 | Each cursor filled a batch before its tie was ended | End ties per segment, in id order | 51 |
| 10-minute window | 936 | A bucket holds 3,600 items | An 8-bit position beside each posting | 110 |
| Three common words that rarely meet | 372 | Binary searches are chains of dependent misses | Interpolation in lockstep | 77 |
| Thai search | 203 | Unicode normalization of each candidate | A table of characters | 73 |
| 30,000 seen items | 6,603 | A row read for each | Fingerprints in a column | 3,284 |

The benchmark passed a time window as one range. Clients send `gte` and `lt` as two filters, each of
which covers half of a segment, and on a real cluster that cost 11 ms more than a feed. Ranges on one
field are now intersected (71225fd).

Five cases still cost more than 5 times the index time of a standard feed (docs/internals/index.md): 30,000 seen
items (21 times), one shard of a node (11), a counter filter that matches 0.2% (10), limit 500 (8) and a
24-hour window (7). The first has to skip 9,000 entities a node, at about 100 ns each.

A bulk load of 62 million items spends 23 of its 36 s on storing them, and keeps only 12 cores busy on
average. Fresh memory cost 16 µs a 4 KiB page on a 2-core machine of the same kind, and all writers fill the same huge pages, so they probably wait
for one fault at a time. Faulting chunks ahead in parallel was not tried.

## Checks that can fail

`TestSearchIsExactUnderConcurrentWrites` failed within its first ten searches for each of three planted
bugs: a merge that lowers a bound without checking the counters again, no stand-in for an entry that
becomes outdated during a search, and no deduplication. It did not catch a fourth, a head that drops an
entry whose replacement is outside its view. That needs a memtable to fill while one search builds a head.
