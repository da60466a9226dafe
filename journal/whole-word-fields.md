# Long descriptions beside a fuzzy title

The list of a word does not say which field has it. So unless every text field is fuzzy, a search with prefixes or typos reads the texts of its candidates, and so does its count.
It analyzed all of them, although a field that is not fuzzy matches only whole words, and is usually the long one.

A search now matches the fuzzy fields first, and skips another field if that cannot change the result:

- The lists of whole words show that the entity has no further word of the query exactly.
- Without a `weight`, the entity matches already. If those lists prove that, no text is read at all.
- With a `weight`, the field's first 128 bytes have too many letters for a higher closeness.

The table has `took_ms` with `prefix`, `typos` and the weight 100: the median and the worst of three alternating runs, each the median of 15 queries. The two builds ran as real processes on eight cores each of a shared machine.
There were 200,000 items on two nodes, each with a fuzzy title of 1 to 5 words and a description of up to 59.

| Text | Matches | Page before | Page after | With `count` before | With `count` after |
|---|---|---|---|---|---|
| Two letters | 5,752 | 7.1 (7.7) | 3.5 (3.7) | 32.9 (33.7) | 8.3 (8.7) |
| A typo of the most frequent word | About 42,000 | 6.1 (6.2) | 1.2 (1.2) | 134.7 (135.5) | 25.7 (26.5) |
| Both | 1,125 | 3.2 (3.6) | 2.4 (2.4) | 29.4 (30.7) | 15.6 (15.6) |

Lists for each field would spare the titles too. They would store each word of a fuzzy field twice, and were not built.
