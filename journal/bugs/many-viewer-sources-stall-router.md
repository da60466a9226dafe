# A query with many viewer sources stalls its router

## Found by

An independent tester (a model).

## Symptom

150 `in_viewer` sources on a set of 100,000 elements, with summed boosts or `max_hits`, block a router for seconds, whatever the deadline.

## Cause

`CountSourcesPerKey` sorts one copy of the list for each source, and `isShadowed` looks up each key for each source. Neither yields.

## Fix

Open. Sources that share a list could be compared by its index.

## Cost

None so far.

## Test

`TestKnownIssueViewerListIsSortedForEachSource` counts the sorted keys. It does not cover `isShadowed`.
