# Prefixes, typos and relevance

## The problem

On real film titles a prefix found 0.4% and a typo none, and only popularity ranked. The targets: on real titles, the exact title first for 98%, one typo in the top 10 for 98%,
and a title without its last two letters for 93%; at most 3 times a plain search's CPU and 1.3 times the collection's memory; [three times OpenSearch](opensearch-peer.md) per core.
Pages had to stay exact, so no expansion may be cut short and no score may depend on other items. Terms are keyed hashes, so nothing knew a word's spelling.

## Options

Of these, only the chosen ones were built, and the figures of the others are estimates. [Memory](#memory) and [CPU](#cpu) have later designs.

| Question | Option | Verdict |
|---|---|---|
| Typos | Deletion variants as terms of each item | No. Up to 29 postings a word, over 900 bytes an item |
| | A dictionary in each segment | No. A search would expand each word 5 to 60 times |
| | A transducer and a Levenshtein automaton, as in vellum | No. Its walk visits thousands of states at two edits, and it is immutable too, so it would need the same levels |
| | One vocabulary for each ranking, with a hash table of deletion variants | Chosen. About 12 µs a word with cold caches, and 92 bytes a word |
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

Bytes an item on one node: the measured size of the ranking, plus 178 for rows and records.

| Data | Distinct words | Without a fuzzy caption | With 21 variants a word | With the compact table |
|---|---|---|---|---|
| 62.5 million standard items, resident | 50,000 | 254, an earlier figure | 292 (1.15) | Not used |
| 312,000 standard items | 50,000 | 273 | 326 (1.19) | Not used |
| 31,000 standard items | 32,000 | 296 | 432 (1.46) | 367 (1.24) |
| 3 million items of `--real-text` | 1,580,000 | 282 | 374 (1.33) | 340 (1.21) |
| 312,000 of those | 404,000 | 299 | 461 (1.54) | 378 (1.26) |
| 31,000 of those | 90,000 | 354 | 664 (1.88) | 480 (**1.36**) |

A word's 21 variants take 63 bytes, so a node with about as many words as items missed the target. Three smaller tables were built, and `BenchmarkVisitTypos` timed them on the 404,000 words.
All list consecutive words with one stem once. The times are from single runs on a busy machine.

| Table | Bytes a word | µs for one edit; two | Verdict |
|---|---|---|---|
| 21 variants of the first 7 characters | 92 | 10 to 15; 60 to 75 | Used from three entities a word |
| 10 variants of the first 5 | 32 | 71; 570 | No. What two edits leave of five characters is not selective |
| 5 variants of the first 5 for one edit there, and a hash of the last 3 for two | 31 | 19 to 28; 610 to 840 | No. Many words share an ending. A whole search took 374 µs instead of 93. Commit "Find typos by stems and endings where words outnumber entities" |
| 4 variants of the first 4, and a list sorted by endings | 28 | 27 to 37; 110 to 130 | Used below three entities a word |

The last two differ in one character, but that makes the shortest intact ending 4 characters long, and a sorted list uses all of a longer one.
The compact table costs time: in three alternating runs, a search with typos on the 312,000 items took 167 µs (worst 193) instead of 89 (102).

Three distinct words for each item still miss the target. Their spellings and entries take 73 of the 126 added bytes.

## CPU

`go test ./internal/engine/index -run none -bench TextMatch -nodes 1 -items 62500000 -benchtime 2000x`, the index alone, with a `weight` of 20 and the limit of one of 32 nodes.
These are three runs on a busy machine, whose times vary by a factor of two with its other work. The first two precede the last [changes](#changes), which hardly affect these rows. A dash is a case that was not run, or that those changes did affect.

| Query | Mean µs | Times a plain search of the same run | Slowest 1% and slowest of the last run, µs | Before the scan, on a quiet machine |
|---|---|---|---|---|
| Plain search | 54; 58; 29 | | 105; 243 | 41 |
| `autocomplete` | 95; 84; 87 | 1.8; 1.5; 3.0 | 320; 2,700 | 240 |
| `typos` | 361; 327; 173 | **6.7; 5.7; 6.0** | 1,500; 2,300 | 980 |
| Two letters | -; 65; 73 | | 125; 279 | 100 |
| Any of five common words | -; -; 430 | | 1,100; 3,300 | 450 |
| The same with a `weight` of 1,000 | -; -; 6,100 | | 8,200; 20,000 | 7,500 |
| Ten words with typos, of which five must match | 5,700; 4,100; 4,300 | | 17,000; 33,000 | 15,700 |

The earlier code gave the same checksums of all answers for plain searches, `autocomplete`, `typos` and ten words. It took 71, 140, 507 and 11,400 µs in one run on the busy machine, and 61 ms for its slowest ten words.

The benchmark's vocabulary is dense: each word is one edit from about 42 others, and a frequent word's neighbours are frequent too. The first design united their lists in a bitmap,
which costs a store for each posting and a word for each 64 ranks, and lets no signature reject anything. Three rare words need all ranks. `search/wordscan.go` builds no bitmap.

**The index alone still misses the target for typos.** Counted at that size, the mean search looks up 400 keys in 9 plans of segments, reads 44,000 postings in 270 pieces, probes 1,200 bits and tests 12 texts.
With its expansions, that is about 2,700 scattered cache lines and 180 KB in sequence. A scattered line costs about 30 ns on this machine even if it is prefetched,
so the limit of this design is about 100 µs, or 2.5 plain searches. The profile is flat: a fifth is lookups, two fifths the scan, and a tenth each the expansions and the candidates.

| Idea that was not built | Why |
|---|---|
| No typos while exact matches fill the page | The plans already do that. But a word with a typo has no exact match |
| A cache of expansions | They are a tenth of the time, and the mistyped word seldom repeats |
| Looking up the most frequent word only if the candidates need it | An estimated 8%. It needs to know how words occur together before the segment is read |
| The words of each rank, to test candidates without lists | An estimated factor of two for the rarest combinations, a loss for others, and 20 to 32 bytes an item |

A call costs a node more than a plain search of its index. `feeddb bench --dense --items 4000000 --sweep --rate 1500` with the policy `no_top_tier`, one run on three busy cores:

| Scenario | µs on the storage node | Times a plain search | With the router |
|---|---|---|---|
| `search` | 130 | | 331 |
| `autocomplete` | 178 | 1.4 | 388 (1.2) |
| `typos` | 331 | 2.5 | 552 (1.7) |

Whole calls on a node with 62 million items were not measured. Adding the larger index's time gives an estimated 1.3 and 3 to 3.5 times.

The next figures are from before the scan and the compact table. With both, a search with typos on 31,000 items takes the index 27 µs instead of 23.
`feeddb bench --items 600000 --nodes-per-region 3 --routers-per-region 1 --rate 1000 --sweep`, three alternating runs on three cores
of a busy machine, with no wrong answer. Server CPU above idle: median (worst).

| Scenario | µs | Times a plain search | Proven by the top tier |
|---|---|---|---|
| `search` | 467 (988, the first run, while the top tier loaded) | | 32% |
| `autocomplete` | 692 (696) | 1.5 | 19% |
| `typos` | 810 (899) | 1.7 | 23% |

With 32 nodes a region, 1 million items and 3,000 queries/s on 32 cores, six short runs of two commits with the same search code gave medians of 1,190 µs for `search`, 2,490 for `autocomplete` and 3,180 for `typos`:
2.1 and 2.7 times, and 3.1 for each in the worst run. Every node expands the words again, and fewer pages are proven. Those two ran soon after the load, when a plain search also took twice as long, so the ratios are probably too high.
Two runs missed 99.9% good answers while the hypervisor took processors, one with 99.87% of `search` and one with 98.28% of `autocomplete`.

## Beside feeds

Three clients sent one kind of query back to back to a node with 4 million items and no top tier, and a fourth sent feeds. All processes shared three cores. Times are the router's, in ms.

| Query | p50; p99; slowest | The feeds' p99, which was 1.4 to 1.7 alone |
|---|---|---|
| Two letters, `weight` 1,000 | 0.7; 2.5; 5 | 2.2 |
| Ten rare words with typos | 1.7; 6.3; 12 | 3.9 |
| Any of five common words, `weight` 1,000 | 6.2; 40; 49, and 1 of 386 degraded | 4.3 |
| A count of half the items | 16; 28; 30 | 3.5 |
| A count with typos and `min_words` 1 | 17; 37; 37 | 3.6 |

Every feed was complete. With a deadline of 3 ms, searches that ran out of time were degraded and counts were lower bounds, after at most 6.7 ms.
Making the captions of 600,000 items fuzzy under the standard load took 5 s, with every answer good.

## Changes

| Change | Before | After |
|---|---|---|
| Indexes of 3 bytes, smaller tables, and keys hashed from the spellings | 158 bytes a word | 94. `typos` on the large node: 1,011 µs (worst 1,366) to 983 (990), in three alternating runs |
| Sketches before edit distances, for whole titles with `min_words` 1 | 2,705 µs (worst 2,769) | 1,600 (1,841), in three alternating runs on a busy machine. One-word queries went from 68 to 81 µs, so sketches were then made without copying the word |
| "Read the list of a prefix's first characters beside selective words", removed again | 26 µs (worst 30) | 31 (34) on 5 million items; an earlier variant gave 33 to 31. The guess that unions cause autocomplete's tail was not confirmed at that size |
| The scan, with the limit on each word's penalty by the others', on 16 million items in three alternating runs | `autocomplete` 90 µs (worst 93), `typos` 458 (515), ten words 7,030 (7,480) | 55 (62), 165 (188) and 2,560 (2,670). The two were not timed apart |
| Bitmaps again where all words are dense, in one run on 2 million items | Any of five words with a `weight` of 1,000: 832 µs with the scan | 459. It had been 400 |
| Bitmaps again for short lists, and smaller buckets in the compact table, on 31,000 items in four alternating runs | `typos` 33 µs (worst 33), ten words 139 (143) | 27 (28) and 106 (108) |
| A set of each word's characters before its spelling is read, in three alternating runs | 104 µs (worst 113) to expand a word with two edits | 75 (80) |
| Trimming the common end before edits are tried, likewise | 71 µs (worst 71) | 61 (65) |
