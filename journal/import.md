# Reading files for import

## Ambiguous values

`01/02/2024` and `12.000` each have two readings. Inferring one from other rows would make a row's value depend on where
it is in the stream, so such a row is refused with the flag that resolves it. That costs little, because an import can be repeated.

The importer was run on 212 re-saved variants of three files (two real lists of videos and one synthetic), comparing the ops
that it sent. No number, date or column was misread. The differences that remain are in text and keywords, which are stored as
written: no-break spaces, typographic quotes, `12.0` in a keyword column, and a CR inside a value of a file with CR line ends,
which becomes LF.

## Quotes

Strict `encoding/csv` refuses `a 5" disk`, which TSV writers produce routinely. With `LazyQuotes`, a cell that starts with a
quote can absorb the following rows. The reader is strict, and parses only a failed line again with literal quotes. It accepts
the result only if it has as many cells as the header.

## Parallel conversion

Up to commit fe75078 one goroutine read, converted and encoded every row. At 7 to 13 us a row, that bounds an import near
100,000 rows/s on any cluster. Commit 68d3fdd hashes rows by id to workers. `BenchmarkImport`, 250,000 rows a format, three
alternating runs on a shared 2-core machine:

| Version | CSV, us a row | JSON Lines, us a row | CPU of the run, s |
|---|---|---|---|
| One goroutine | 10.3, 6.9, 10.9 | 9.2, 8.9, 12.6 | 4.7, 4.8, 5.8 |
| Workers | 8.8, 7.6, 6.0 | 5.7, 10.4, 6.4 | 4.6, 5.3, 5.9 |

The medians improve by about a quarter, but the ranges overlap, so these runs do not establish a gain. The effect on more
cores, which is the purpose of the change, is not measured.

## Where an import's time goes

`feeddb import` into a local cluster through one router, 32 cores, rows of nine columns. One run each, before and after, ten minutes apart:

| File | Before: seconds, CPU us a row | After |
|---|---|---|
| CSV, 1,000 rows | 0.09 | 0.07 |
| CSV, 1 million rows | 3.5, 20 | 3.3, 12 |
| JSON Lines, 1 million rows | 4.3, 23 | 3.3, 15 |
| CSV, 300,000 rows with dates like `March 13, 2026 2:05 PM` | 4.6, **108** | 1.2, 14 |

Such a date was tried against up to 175 layouts; the last match for its punctuation is now tried first. The other gain is from
collecting garbage less often, since the live heap is tiny and a row allocates 3 KB. `--concurrency 32` gave 4.5 s before and 2.9 s after, so the default stays 8.

In the importer's own profile, the Go client's encoding of an op is a quarter of the CPU. The Python client wrote 1,000 items in 49 ms and
100,000 in 1.8 s, of which 1.2 s was its own CPU. An increment took 15 us, and generating its op id has since fallen from 6.4 to 2.3 us.

Routers are not the limit of the target of 50,000 items/s per server core. At commit `fc4d1cb`, `feeddb bench` loaded 2 million items at
30,300 per core: 3.3 us an item in the router and 29 us in the three replicas. At `64dcc61` it loaded 10 million at 36,800: 2.8 and 24 us.

## The storage nodes

At b0b1e82 a replica spends 7.0 us on an item, and the target allows 5.8. No function takes more than 0.3 us.

| Part | us |
|---|---|
| Decoding, merging, the digest, the write buffer and lookups | 2.4 |
| `Index.Put`, with the analysis of the text | 1.6 |
| Building segments | 1.2 |
| Replication and the log | 0.5 |
| Checkpoints | 0.4 |
| Growth of memory, sockets and the Go runtime | 0.9 |

Items/s per server core in `feeddb bench`'s load of 10 million items on 32 cores:

| Commit | Change | Result |
|---|---|---|
| 8ba1bb8 | Before | 32,500; 40,400; 40,300 |
| 061827e, alternating with it | Postings written in place (966987f), terms kept for the flush (48e6a2e), and [small pages for builds](page-faults.md) | 38,900; 39,800; 40,800 |
| b0b1e82, another host | Huge pages while no search arrives; an insertion's memory prefetched | 43,000 while profiled. 43,200 for 4 million items, and 44,600 for 2 million |

The first two changes were not timed without the third. Then, with 4 million items on a slow host that became faster during the series, two rounds:

| Variant | Items/s per core | Seconds |
|---|---|---|
| 4 apply workers, as many as a node has processors | 23,800; 33,400 | 9.4; 6.6 |
| With `PREFETCHW` for locks, rows and shards (adff250, removed) | 32,100; 33,500 | 7.0; 6.5 |
| That with 2 workers | 36,400; 44,000 | 5.9; 4.9 |
| That with 1 worker | 41,200; 40,900 | 5.5; 5.5 |

All workers append to one memtable, and segment builds need processors too. Live writes now use half of the processors (ab10b49).
The drift of the host weakens that comparison. On the same slow host, eea7ea6 then loaded 10 million items at 30,800, 31,700 and 34,200 per core, with no
older commit beside it. The target is missed.

Not built: skipping the memtable's signatures while no search arrives, for about 0.5 us. The first search would then analyze up to 262,144 texts and miss its deadline.

## Where the remaining cost is

One import of 400,000 rows of JSON Lines, on two saturated cores, took 14 us a row in `feeddb import`, 11 us in the routers and 45 us in the three
storage nodes, their idle CPU included. So the command meets the target and the servers miss it. `BenchmarkImportAndExport` in `engine/store` gave 7.6 us for one replica's store alone:

| Part | Share |
|---|---|
| Applying ops | 46% |
| Building segments | 20% |
| The compaction of segments that ends the import | 19% |
| Checkpoints | 8% |
| Populating new memory | 6% |

Three stores thus exceed the target's 20 us before any network or log. Meeting it needs replicas that do not each build their own index.
The router hashed each op in a buffer that outgrew the stack, a quarter of its allocated bytes. The larger buffer was not timed.

## Initial values or totals

An import of 100, an increment of 50 and an import of a newer export with 150 gave 200, with exit code 0.

| Option | Why not |
|---|---|
| Always require `--counters` | Breaks every first import, where both readings agree |
| Require it if the collection has entities, or the row's entity exists | Breaks the repeated import after a failure, and misses increments that precede their entity |
| Compare the file with the counter's value | 100 + 50 and 150 + 0 read the same |
| A conditional `initial` in the write path | Saves a round trip, but adds a kind of refusal and a wire change to every write |
| Look up both parts of each counter (chosen) | One more request for 2,000 rows, up to four of them ahead of the writes. A new id costs no disk read |

Repeated imports of 60,000 existing rows, three alternating runs a format, on two cores that other work kept saturated:

| File | 0.1.0: importer's CPU s; wall s | With the lookup |
|---|---|---|
| CSV | 0.87, 0.85, 0.82; 6.1 (new ids), 6.6, 7.8 | 0.68, 0.91, 0.98; 6.9, 10.5, 8.5 |
| JSON Lines | 1.31, 1.47, 1.34; 9.3 (new ids), 11.5, 5.5 | 1.38, 1.43, 1.38; 14.1, 11.4, 6.8 |

The wall times are too noisy to size the cost, but an existing entity is now read four times instead of three. `--counters` skips the lookup.

## Quotes at the start of a TSV cell

The titles `"Night drive`, `plain` and `Screen 27"` form one valid RFC 4180 cell, so no parse error shows the problem. The reader
therefore tests whether the lines of a multi-line record are rows by themselves. If so, it takes the first literally and parses the rest again.
Switching the whole file to literal quotes at the first bare one was rejected: a file may have `5" disk` unescaped and still quote its cells with line breaks.

This, and the notation of a list column, are exceptions to the rule that no value depends on other rows. A single tag may hold a comma,
and refusing it in a column that plainly uses `|` would reject files that were read correctly. The two real lists of videos give the same ops as in 0.1.0.

## Op ids for a file of ops

| Option | Why not |
|---|---|
| Require an `op_id` on each increment | Breaks documented files |
| Derive ids from the file's content and modification time | A correction changes every id, a file older than the retry window is refused, a pipe has no time, and a file sent twice on purpose counts once |
| Write the remaining ops to a second file | Repeating the command still counts twice, and a killed process writes nothing |
| Save the ids before sending, and delete them on success (chosen) | Works only on the same machine. Ops are matched by content and occurrence, so lines may be added or corrected |
