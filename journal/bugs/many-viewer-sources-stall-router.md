# A query with many viewer sources stalls its router

## Found by

An independent tester (a model).

## Symptom

150 `in_viewer` sources on a set of 100,000 elements, with summed boosts or `max_hits`, block a router for seconds, whatever the deadline.

## Cause

`CountSourcesPerKey` sorted one copy of the list for each source, and `isShadowed` looked up each key for each source. Neither yields. Heads, level tables, skipped terms, filters and the top tier's proof also read the list once for each use.

## Fix

Sources that share a list are compared by its index. Other long lists are assumed to overlap, which loosens only the bounds. A search enumerates at most 2²⁰ keys in one step, and otherwise tests its candidates. A router leaves a query with over 2¹⁸ keys to the storage nodes.

## Cost

Queries beyond those numbers use no top tier, head or posting lists for their sources. None is refused.

## Test

`TestViewerListIsNotSortedForEachSource` and `TestManyConditionsOnLargeViewerListsTakeLittleMemory`.
