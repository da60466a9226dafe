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
