# Prefixes, typos and relevance

## The problem

On real film titles a prefix found 0.4% and a typo none, and only popularity ranked. The targets: on real titles, the exact title first for 98%, one typo in the top 10 for 98%,
and a title without its last two letters for 93%; at most 3 times a plain search's CPU and 1.3 times the collection's memory; [three times OpenSearch](opensearch-peer.md) per core.
Pages had to stay exact, so no expansion may be cut short and no score may depend on other items. Terms are keyed hashes, so nothing knew a word's spelling.

## Options

Only the chosen ones were built. The figures of the others are estimates.

| Question | Option | Verdict |
|---|---|---|
| Typos | Deletion variants as terms of each item | No. Up to 29 postings a word, over 900 bytes an item |
| | A dictionary in each segment | No. A search would expand each word 5 to 60 times |
| | A transducer and a Levenshtein automaton, as in vellum | No. Its walk visits thousands of states at two edits, and it is immutable too, so it would need the same levels |
| | One vocabulary for each ranking, with a hash table of deletion variants | Chosen. About 12 µs a word with cold caches, and 94 bytes a word |
| Short prefixes | Uniting the lists of their words | No. Two letters start 670 words of the benchmark's closed vocabulary, and tens of thousands of an open one |
| | Terms for 2 and 3 characters | Chosen. With the length terms, 39 to 43 bytes an item. They get no signature bits, which they would fill for plain searches |
| Memtables | Adding words to the vocabulary in each write | No. It needs a concurrent table, and a word could be dropped while a writer relies on it |
| | 8 bytes for each word of an entry | Chosen. The vocabulary stays immutable, and is published with the segments |
| A new fuzzy field | A new version of each rank profile | No. It doubles the rankings' memory meanwhile, and resets the top tiers |
| | Each segment records its fuzzy fields, and compactions replace it | Chosen. A segment without them is still searched exactly, by reading texts |
| Queries meanwhile | Missing shards, or whole words only | No. All nodes index at once, so the first is a blank page, and the second a wrong one |
| | 503 `index_not_ready` | Chosen. Such a query was an error before the change too |
| Edit distance | go-edlib | It fills a matrix and allocates, so it is the reference in tests and in the checker. The server tries each edit at the first difference |

Closeness counts letters, not words, because a run of Chinese is one word of any length. The penalty is in a denominator so that the gap between a title and a longer one
is up to half a word's share, however many words the query has. In a linear formula it would shrink with the square of their number.

With a `weight`, a search that only knows "quality is at most 1" reads the text of every match within that weight of its last hit. So the lists of exact words and of lengths
bound each rank's quality, and the search plans again as the needed quality rises. `TestHighWeightReadsFewTexts` holds it to a tenth of the matches.

## Relevance

The 19,051 unique titles among the 19,220 of MicroLens-50k (Ni et al., "A Content-Driven Micro-Video Recommendation Dataset at Scale", 2023; the copy in the GitHub repository
sananm/multimodal-video-recommender), which are not in this repository. Views follow Zipf's law in a random order. Each title was searched once on a real cluster, with `prefix` and `typos`.
A typo is one random edit of a word with 4 or more letters among the first ten.

| Query | Exact title first | A typo that leaves 4 letters, top 10 | Any such typo, top 10 | Without the last two characters, top 10 |
|---|---|---|---|---|
| No `text_match` | 99.3% | 1.9% | 1.9% | 5.7% |
| `weight` 20 | 99.6% | 99.3% | 91.0% | 93.8% |
| `weight` 100 | 99.9% | 99.4% | 90.7% | 93.9% |
| `weight` 1,000 | 100.0% | 99.4% | 91.5% | 93.9% |
| The same with `min_words` 1, on 3,000 titles | 99.9% | 100% | 100% | 100% |

The misses follow from the rules: a word that has lost one of 4 letters gets no typos, and a last word of one letter is no prefix. A random letter replaced anywhere in
these long titles is found for only 49%, since it often hits a short word or one after the tenth. `min_words` finds those too, so the recipe falls back on it.

## Memory

| Data on one node | Without, bytes an item | With a fuzzy caption | Ratio |
|---|---|---|---|
| 62.5 million standard items, resident | 254 | 292 | 1.15 |
| 312,000 standard items | 273 | 326 | 1.19 |
| 312,000 items of `--real-text`, with 404,000 distinct words | 299 | 463 | **1.55** |

The first 254 is the manual's earlier figure. The other rows add 178 bytes for rows and records to the measured size of the ranking. A small node with more words than items misses
the target, because a word's 21 variants take 63 bytes. Seven variants of four letters would take a third of that, but a lookup would read an estimated 4 to 15 times as many words.

## CPU

`go test ./internal/engine/index -run none -bench TextMatch -nodes 1 -items 62500000`, the index alone, with a `weight` of 20 and the limit of one of 32 nodes.
The large node is the median of three runs on a quiet machine, and the small one a single run on a busy one.

| Query | 312,000 items, µs | 62.5 million, µs | Its slowest 1% |
|---|---|---|---|
| Plain search | 10 | 41 | 140 |
| `autocomplete` | 22 to 48 | 240 | 3,200 |
| `typos` | 71 | 980 | 9,600 |
| Two letters | 23 | 100 | 190 |
| Any of five common words | 57 | 450 | 1,400 |
| The same with a `weight` of 1,000 | 330 | 7,500 | 16,700 |
| Ten words with typos, of which five must match | 320 | 15,700 | 46,700 |

In a cluster, the calls cost more than the index. `feeddb bench --items 600000 --nodes-per-region 3 --routers-per-region 1 --rate 1000 --sweep`, three alternating runs on three cores
of a busy machine, with no wrong answer. Server CPU above idle: median (worst).

| Scenario | µs | Times a plain search | Proven by the top tier |
|---|---|---|---|
| `search` | 467 (988, the first run, while the top tier loaded) | | 32% |
| `autocomplete` | 692 (696) | 1.5 | 19% |
| `typos` | 810 (899) | 1.7 | 23% |

With 32 nodes a region, 1 million items and 3,000 queries/s on 32 cores, six short runs of two commits with the same search code gave medians of 1,190 µs for `search`, 2,490 for `autocomplete` and 3,180 for `typos`:
2.1 and 2.7 times, and 3.1 for each in the worst run. Every node expands the words again, and fewer pages are proven. Those two ran soon after the load, when a plain search also took twice as long, so the ratios are probably too high.
Two runs missed 99.9% good answers while the hypervisor took processors, one with 99.87% of `search` and one with 98.28% of `autocomplete`.

On a dense node the index alone costs 6 and 24 times a plain search's, so **the target is missed there**. The benchmark's vocabulary is dense: each word is one edit from about 42 others, and a frequent word's neighbours
are frequent too. A search reads all their postings, up to millions, and signatures cannot reject for a union of that many. Half of the ten words' time is counting matched words in bitmaps.

Three clients that sent the worst queries back to back, on the same three cores as 500 standard queries a second, left all of those good, with a p99 of 9 ms. The slowest of their own queries ended at the deadline, degraded.
Making the captions of 600,000 items fuzzy under that standard load took 5 s, with every answer good.

## Changes

| Change | Before | After |
|---|---|---|
| Indexes of 3 bytes, smaller tables, and keys hashed from the spellings | 158 bytes a word | 94. `typos` on the large node: 1,011 µs (worst 1,366) to 983 (990), in three alternating runs |
| Sketches before edit distances, for whole titles with `min_words` 1 | 2,705 µs (worst 2,769) | 1,600 (1,841), in three alternating runs on a busy machine. One-word queries went from 68 to 81 µs, so sketches were then made without copying the word |
| "Read the list of a prefix's first characters beside selective words", removed again | 26 µs (worst 30) | 31 (34) on 5 million items; an earlier variant gave 33 to 31. The guess that unions cause autocomplete's tail was not confirmed at that size |
