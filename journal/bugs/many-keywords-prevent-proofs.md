# One entity with many keywords keeps the top tier from proving summed boosts

## Found by

The developers, who documented it as a limit.

## Symptom

Feeds with `boost_mode` `sum` on that field call the storage nodes, even if the entity matches none of their sources.

## Cause

The bound of the boosts uses the most values that the field has had in one entity since the node started. See [page composition](../page-composition.md).

## Fix

Open. Such entities could be kept in every copy, and left out of the count.

## Cost

None so far.

## Test

`TestKnownIssueEntityWithManyKeywordsPreventsProofs`.
