# Reranking

## Problem

Each arm of an experiment needed a rank profile, which is an index: 4 GB and 44 s at every start on a dense node. Applications instead fetched 1,000 hits and ranked them again, and paid for rendering
and decoding all of them. Spacing a creator's hits was impossible. The target is a page with 40 weights, a rerank of 200 and two explored hits for one call, and at most three times a standard feed's CPU.

## Where the expression runs

| Option | Outcome |
|---|---|
| On each node, which returns its best hits by value | Not built. The candidates are the best 200 of all nodes, which no node knows, and rules with gaps need the whole order |
| On the router, from the rendered JSON of 200 hits | Not built. It renders four times too many hits and parses them again |
| On the router, with ids and inputs first, and a second call for the page's fields | Not built. Two calls, and the fields could differ from those that were scored |
| On the router, from candidates that hold the row's words and the hit's template | Chosen. A candidate is two copies. It travels as the JSON of a hit, so merges, proofs, hedges and relays did not change |

A candidate holds all words of its row, and not only the expression's inputs. So nodes know nothing of expressions. The price is 2 KiB a candidate for a schema of 256 numbers, and that large fields are sent for all candidates.

## The expression

A library parses, and a program of our own evaluates one operator at a time over all candidates. The first library was expr-lang/expr. Its virtual machine boxes every value and has loops, ranges and reflection, none of which can run this way.
Three of its rules would have given wrong pages without an error:

| Input | The library's reading | Now |
|---|---|---|
| `likes // 2` | `likes`, and a comment | Refused |
| `!seen * 5` | `!(seen * 5)` | As in C |
| `0 < (0 < (... < 2) < 2) < 2` | A tree that shares each middle operand, and so doubles at each level | Counted as it is compiled, and refused at 500 nodes |

`%` is left out, because `math.Mod` loops over the difference of the exponents, so its time has no useful bound.

That library also had a cost. Its parser imports its built-in functions, which call methods by name, so the linker keeps every exported method of the program.

| Parser | Binary, MB | Stripped, MB | Outcome |
|---|---|---|---|
| expr-lang/expr | 75.6 | 53.5 | No build tag leaves its functions out. It also [misread three forms](bugs/expression-precedence.md) |
| The JavaScript parser of tdewolff/parse | 58.1 | 41.2 | Kept. It has `? :`, `**` and the precedence of C, and no dependency |
| go/parser, HCL | | | The first has no `? :`, and the second reads `a-b` as one name |

JavaScript reserves words such as `new` and `class`, refuses `-a ** b`, and the library's tree has no positions. So it parses a text in which each operand is a numbered placeholder.

`BenchmarkRerank`: evaluating, selecting and rendering 50 of 200 takes 21 µs. The largest request, with 2,000 candidates, 165 powers and 1,000 hits, takes 24.5 ms against an estimate of 23.9.

## Large reranks

Slices on the event loop would have let any number of large reranks take a slice in each round. They leave the loop instead, and a quarter of the cores run them.
One region's router and node on three cores, with one client sending feeds, and eight sending the largest rerank, in three alternating runs of 3 s:

| | Feed p50, ms | Feed p99, ms | Degraded or refused feeds |
|---|---|---|---|
| Alone | 0.47, 0.50, 0.52 | 0.86, 0.85, 1.00 | 0 |
| Beside the reranks | 0.43, 0.52, 0.76 | 1.26, 1.32, 2.04 | 0 |

A third to a half of those reranks were answered, and the others got 429 or 503.

## The search for 200 candidates

The wrong guess was that rendering would be the cost. In the first profile of real processes the rerank took 7% of the routers' time, and the search of the top tier 55%.
`BenchmarkQuery/personalised -nodes 1 -items 1000000` is that search. A standard feed's takes 31 µs and reads 61 rows. Each step was run once, on cores that other work shared:

| Change | CPU µs | Rows |
|---|---|---|
| Before | 278 | 389 |
| Estimate the final threshold from a histogram of the bounds, then evaluate once in order; select weighted entries by their sums instead of by their number of sources | 194 | 246 |
| One pass over each posting list for masks and sums; the first diversity value from the head | 178 | 246 |
| Propose entries with the bound from the table of sums, without computing their exact boosts | 168 | 246 |

The steps after the first are within the noise of one run. Three alternating runs of the first and the final build gave 246, 175 and 264 µs against 155, 144 and 193.
Of what remains, about 40% is the scan of the head, and as much is reading 246 rows with two cache misses each.

## The whole page

`feeddb bench --items 1000000 --viewers 4000 --nodes-per-region 3 --routers-per-region 1 --tls=false --scenario personalised --rate 1500`, with all 12 nodes and the generator on three shared cores:

| Seed | Feed, CPU µs | Page, CPU µs | Ratio | One call | One call under writes |
|---|---|---|---|---|---|
| 1 | 417 | 572 | 1.37 | 100% | 100% |
| 2 | 754 | 940 | 1.25 | 100% | 95.5% |
| 3 | 870 | 916 | 1.05 | 98.9% | 95.5% |
| 4, a later build | 908 | 1,070 | 1.18 | 84.2% | 66.7% |
| 4, the same again | 846 | 1,145 | 1.35 | 98.2% | 98.9% |

The machine was busy in all runs but the first, and those failed the gates on latency. In the fourth another program had filled its memory, the servers got under two cores, writes got `memory_full`, and the gate on calls failed too. No answer was wrong. At this rate most of a feed's cost is waking threads, which flatters the ratio.
The page's own cost is the difference, 155 µs in the quiet run and up to 298 in the others. With 155, the ratio stays under three while a feed costs over 78 µs in all. It has not been measured at the peak, or on a dense node.

## Other queries

Parsing a standard feed went from 31,063 to 31,472 instructions, by cachegrind. Its search took 30.6, 33.1 and 27.3 µs before, and 29.4, 21.1 and 28.1 after, in alternating runs.
Real processes did not resolve a difference. Both builds side by side on three busy cores, at 1,500 feeds a second each, took 698, 687 and 937 µs a feed before, and 874, 593 and 946 after.
One after the other at 3,000 a second they took 614, 328 and 422 before, and 565, 492 and 603 after.
