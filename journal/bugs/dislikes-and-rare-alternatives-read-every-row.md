# A viewer with only dislikes, or a rare `any`, got a blank page

**Effect.** On a million items, these queries took longer than the default deadline, or most of it:

- A weighted source without a positive weight, such as that of a new viewer who has only skipped, with a `boost` above the spread of the scores.
- `"exists": false` on a number that few items lack, and an `any` with a range that few items pass.

**Cause.** The scan of sums has lists only for positive weights, and was left out if it had none. Every item was then bounded by the whole `boost`.
The filters had a clause only if each alternative named terms.

**Fix.** A plan with weights keeps the scan, and a sole source's negative gain lowers its bound. The filters also use the buckets of numbers and timestamps, while those hold at most a quarter of a segment.

Three nodes a region on four shared cores, the two builds alternately on the same data. Each run is the median `took_ms` of nine queries; the table has the median and the worst of three runs.

| Query | Before | After |
|---|---|---|
| 3 dislikes with a `boost` of 30, summed with `{}` | 36, 43 | 1.4, 1.4 |
| 100 dislikes, the same | 238, 260 | 1.0, 1.1 |
| 100 dislikes as the only source | 280, 355 | 1.7, 2.3 |
| `"exists": false`, 1 item in 10,000 | 24, 46 | 1.4, 2.4 |
| `any` of a keyword and a range, 1 in 10,000 | 43, 55 | 3.1, 3.6 |

The tests are `TestDislikesAloneEqualBruteForceAndReadFewRows` and `TestRareAlternativesEqualBruteForceAndReadFewRows`.
`exists` on keywords, text and JSON, and an `any` with a counter or `not_in`, still test each candidate: no list tells which entities have a value.
