# A new profile of a large collection has no hits until it is indexed

## Found by

The developers, who documented it as a limit.

## Symptom

Nodes with over 200,000 entities report their shards missing, with `schema_not_ready`.

## Cause

A new profile has no earlier definition to fall back on, and a scan of more entities would miss the deadline. See [added profiles](../added-profiles.md).

## Fix

Open. A new default could take effect only once every node has indexed it.

## Cost

None so far.

## Test

`TestKnownIssueNewProfileOfALargeCollectionHasNoHits`.
