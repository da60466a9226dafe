# Decayed counters and rates

## The problem

A million old views outranked 50,000 from the last hour, and a like rate needed a job that rewrote every item. A decayed counter has to
keep what plain counters promise: replicas with the same ops hold the same bits, in any order and any grouping, because Pebble merges
operands as it pleases and a split delivers hours of ops late. It also has to stay within 0.1% at any half-life from 1 ms, for years.

## The sum

Forward decay stores `amount × 2^(t / half_life)`, so nothing changes with time. But at 1 ms the exponent is 1.8 × 10¹².

| Option | Outcome |
|---|---|
| A float and the time of its last update | Not associative. A planted bug that rounds each addition fails the simulation at once, and gives different digests in `feeddb verify` |
| A 128-bit integer with a fixed origin of time | Overflows within 128 half-lives: five days at 1 h |
| Moving that origin by agreement | Needs the schema leader, which one side of a split lacks, and rewrites every entity |
| One integer for each period of time, keeping the newest few | Associative, but an amount of 2⁶³ matters for 63 half-lives longer than an amount of 1, so it needs many wide integers |
| **Digits at fixed binary positions, keeping the highest four** | Chosen. This is reproducible floating-point summation with an unbounded exponent |

Only the last was built. Digits never carry, so dropping a low position early or late leaves the others equal. The width of a digit trades precision against overflow:

| Digits × bits | Bytes with the position | Increments before a digit can overflow | Loss of one amount, relative to the largest |
|---|---|---|---|
| 3 × 24 | 32 | 2³⁹: two months at 100,000 a second | 2⁻⁴⁸ |
| 3 × 21 | 32 | 2⁴² | 2⁻⁴² |
| **4 × 18** | 40 | 2⁴⁵: eleven years | 2⁻⁵⁴ |

The router computes the amount, so the merge needs no schema. Two routers may encode copies of one op, and `math.Exp2` has assembly on some
architectures, so the power is a Taylor series in plain IEEE operations. A test fixes its bits, which a 60-digit decimal computation confirmed.

## The total

Rows, the top tier's updates, initial values, hidden versions and filters all hold a counter as one int64. A float64 logarithm would fit, but at 1 ms
each rounding costs up to 0.008%, and a value is rounded three times. A float whose exponent has a variable width keeps 17 bits of fraction there and 39 at 1 h, sorts
as an integer, and needs no half-life to decode. So none of those structures changed. A filter becomes a range of integers in the router, by a binary search over the
function that renders the value, and thus agrees with the hits exactly.

A plain increment adds to the row without reading the disk. Adding to a rounded total would make scores depend on the order of arrival, and a disk read costs
as much as 50 increments. The index therefore keeps the exact state too, 48 bytes an entity in a table that searches do not touch.

`initial` decays from the router's time, which differs between attempts. The op's identity is therefore computed before the scaling, and the earliest copy wins, as for `set`.

Packs cannot share a template between decayed increments, since each has its own amount. Rounding times to 1/2,048 of the half-life would restore sharing for busy items,
but would tie increments up to 1.8 s apart at 1 h, so it was not built.

`BenchmarkNode` of the store, with `-store.items 1000000 -store.shards 16 -store.traffic 20s`, on two cores shared with other work. CPU nanoseconds an op, three runs each:

| | Live op | Op of a backlog | Pack bytes an op |
|---|---|---|---|
| Before decayed counters existed | 1,309; 1,393; 1,393 | 478; 627; 738 | |
| After, standard schema | 1,328; 1,352; 1,480 | 538; 547; 653 | 20.7 |
| After, views decay and rank (`-store.half-life 1h`) | 1,733; 1,923; 3,405 | 881; 1,105; 1,135 | 31.9 |

## Bounds

An entity's word in a ranking holds its sequence and, in 20 bits, the weighted sum up to which its bound holds. One compare-and-swap covers both.
A rate has two sums, and a decayed sum does not fit a float, so both use the score itself as their sum. That can be 10¹², with differences of 0.001 that matter.

| Option | Outcome |
|---|---|
| A second word for the limit | A build could raise the limit of an entry that a writer has just replaced with an equal limit |
| A float relative to the ranking's creation | The resolution decays with uptime: whole score units after a day at 1 s |
| **The limit modulo 256, in steps of 1/4,096** | Chosen. The previous score, which is within the bound, picks the period. A wrong pick is always too low, which costs one entry |

An entity that outgrows its bound is indexed with headroom. `BenchmarkMixed` of the index, with `-benchtime 8x -profile NAME`, one run each on the same machine:

| Profile | Headroom | New entries a second | Rows read by a feed | Feed, CPU µs | Write with background builds, CPU µs |
|---|---|---|---|---|---|
| standard | × 1.5 | 3,102 | 55 | 35 | 1.9 |
| trending | none | 74,084 | 78 | 57 | 6.5 |
| trending | **× 1.5** | 20,768 | 42 | 36 | 3.3 |
| trending | × 2.25 | 17,768 | 57 | 41 | 4.0 |
| rate | none | 4,777 | 36 | 27 | 1.4 |
| rate | **× (1 + 1/√likes)** | 3,473 | 46 | 27 | 1.2 |
| rate | × 1.5 | 3,652 | 56 | 38 | 1.6 |

The trending runs start with every counter long decayed, so each item's first view needs an entry. No longer run was measured.

The top tier needed no change. A node scores every written entity against its rules, whichever way the score moved, and a member that falls stays in the copy.

## What was left out

A decayed divisor gives `log2(prior + D(T))`, which falls at a different speed for each item, so the order changes without a write. No static bound is tight for it, and the schema refuses it.

An `op_id` ahead of the clock overweights its increment. Capping its time at the arrival would make two copies of one op differ, so that the sum would depend on which arrived first.

## Upgrades

A leader of 0.1.0 drops the keys of a schema that it does not know, and would commit a plain counter. So the check is in the client of the leader, and uses the catalog's op format,
which rises only once every node is upgraded. A snapshot with such a schema has version 2, because 0.1.0 would otherwise restore an amount as a count.
