# The memory of a further rank profile

## Problem

Each rank profile has its own posting lists, because they are in its order. A further one took 78 bytes for a standard item, or 5 GB on a node with 62 million. The lists of words and their
signatures are 45 of those bytes, and most further profiles only rank feeds.

## Options

| Option | Outcome |
|---|---|
| One set of lists in the order of slots, for all profiles | Not built. No search could stop early |
| A key in the schema that forbids text with a profile | Not built. The default would stay expensive, and a forgotten key would be an error in production |
| No words at all until the first search with text | Not built. A common word would then read all of its matches from another profile, which is millions of rows |
| **No words beyond the best million entries of a build** | A common word fills its page from those. A text that does not has few matches, and reading all of them from the default profile's lists is cheap |

The fallback is slow where a text is common and has no good match, and for a source with a text or a `text_match` without a required word, whose rows are tested one by one.
So a profile gets its words once searches have lost 20 ns for each entry without them, which is 1.4 s on a node with 62 million items. It then keeps them, also through a restart from saved indexes.
A collection with a fuzzy field always has all words.

## Result

`BenchmarkDense` with 30 million items and two profiles, one run on four cores of a busy machine:

| | Default profile | Further profile |
|---|---|---|
| Bytes an item | 78 | 33 |
| Mean CPU of a search that no top tier proves; p99 | About 20 µs, from [earlier runs](dense-search.md) | 28 µs; 141 µs, before it has its words |

With 62.5 million items, one run gave 32 bytes, 284 for the whole index instead of 330, and 57 µs with a p99 of 318, against 26 and 79 for the default profile. A build of those segments also analyzes no text.
The first version still did, because it set the flag too late. Correcting that took a build of 6 million items with two profiles from 19.0 s of CPU (worst 20.6) to 15.3 (17.9), in three alternating runs on busy cores.

## What stands in the way

The remaining bytes are the entry's position (8), its slot (4), the lists of three keywords and their dictionary, and the buckets of a timestamp (5). Feeds need all of them.
A profile that is searched by text costs what it did, and gains that memory while it serves. No limit of memory holds that rebuild back, so the manual says to allow for it.
