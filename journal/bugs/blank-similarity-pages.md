# Pages with a similarity of high weight were blank

**Symptom.** On one node with 350,000 vectors and a weight of 100, 60 of 60 pages that `diversity` left short were blank, and 59 of 60 that `max_hits` left short. So were 15 of the first 60 plain pages, before the inverted files existed.

**Cause.** Each of those searches needed nearly every vector, read them in rank order at 200 to 450 ns each, and missed its deadline. All nodes do that for the same query, so no shard was left.

| Page | Why it needed every vector |
|---|---|
| Short by `max_hits` | The router dropped the approximate page, and asked again with `exact` |
| Short by `diversity` | A result that is never full has no threshold, so no estimate could end its search |
| Before the files exist | Nothing replaced them. Under load those searches also starved the build, so the state lasted |

**Fix.** See [the design](../similarity.md#when-there-is-no-time-for-a-proof). In the same run after a restart, none of 240 pages was blank or degraded. The short ones took 5 to 6 ms, and were `approximate`.

**Tests.** `TestPageWithTooFewValuesReadsFewVectors`, `TestLateSearchReturnsItsBestHits` and `TestSearchWithoutFilesOrCreditEndsEarly`.
