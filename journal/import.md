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
