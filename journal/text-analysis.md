# Text analysis

## Problem

In 0.1.0 everything but letters, digits and marks was a separator, and only Latin accents were folded. `🔥` had no terms and
returned every entity, `C++` found `vitamin C`, and `@red_owl` found `@red_fox and @blue_owl`. `dont` missed `don't`, `καφές` missed
`ΚΑΦΕΣ`, and `고양이` missed `고양이가`. The old analyzer fails 337 of the query and document pairs in `matching_test.go`.

The index evaluates a query as a conjunction of term hashes, optionally followed by a check against the text. That was to stay.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| UAX #29 words | Keeps `don't`, `red_owl` and `3.14` whole, but drops `#`, `@` and `++`. `snake` would no longer find `snake_case`, nor `homme` find `l'homme` |
| The old terms, and a check of the text for queries with punctuation | No further terms, but `C++` would read every entity with a `c`, and `dont` still has no term in common with `don't` |
| Alternatives in the query | Needs disjunctions in every posting list, signature and bound |
| A document has every form that finds it; a query has only its most specific forms | Chosen. Plain words get no further terms |

A compound is indexed as its series of one, two and three words, and as a whole. All series would be quadratic. Words and the whole
alone would make `example.com` miss `www.example.com`. A text without terms gets one that no document has, so a search needs no special case.

## Folding

NFKC and case folding come from `golang.org/x/text`, and `Extended_Pictographic` from `uniseg`. They run once for each character, and the
result is cached. Emoji sequences are joined in that same pass.

| Reference | Comparison |
|---|---|
| NFKC_Casefold, Unicode 15.0 | 10,487 of 10,491 mappings find each other inside a word. `™` and `℠` stay symbols, and the two spacing acute accents are apostrophes |
| `emoji-test.txt`, Unicode 15.0 | Of 4,733 sequences, 4,718 are one term, which only spellings of the same emoji share. Ten, such as `Ⓜ` and `㊗`, are letters without their selector. A lone skin tone joins the symbol before it |
| Lucene's `ArabicNormalizer` and `PersianNormalizer` | The same equivalences, except yeh barree, which distinguishes common Urdu words. A hamza on waw or yeh is also ignored |
| Lucene's `HindiNormalizer` | Only nukta, candrabindu and the joiners. Its folding of long vowels and viramas merges different words |
| 400 titles and descriptions of trending videos, from the US and Japan | Each of 37,235 space-separated strings finds its own text, except those of only punctuation |

Korean needs a dictionary to be split exactly. Pairs of syllables find a noun before any ending and inside compounds, but they do not let
`고양이가` find `고양이`, and single syllables would let `물` find `선물`. Removing particles on both sides turns `고양이` into `고양`. So documents
have pairs, a query requires the pairs of its stem, and the check accepts the whole word, or the stem with only particles after it.

## Cost

`BenchmarkAppendTerms`: the lowest of 60 alternating runs, in ns for one caption, on two busy cores. Nothing allocates.

| Caption | 0.1.0 | Now |
|---|---|---|
| ASCII words | 169 | 145 |
| ASCII with an apostrophe, `C++`, a mention and a hashtag | 264 | 552 |
| Latin with accents | 601 | 610 |
| Japanese | 651 | 600 |
| Thai | 1,853 | 1,638 |

Of 19 repeated patterns, `a.` gave the most terms: 2 for each byte, at both 128 KiB and 1 MiB.

## Known gaps

- The query `K-pop` does not find `kpop`, because it must find `K pop`, and a conjunction cannot do both.
- Ignoring apostrophes also equates `we'll` and `well`.
- A Korean query keeps a final `이` or `도`, so `학생이` does not find `학생`. The reverse works.
- Hebrew prefixes, `ue` for `ü`, and conversions between kana or between forms of Han depend on the language, which a field does not declare.
