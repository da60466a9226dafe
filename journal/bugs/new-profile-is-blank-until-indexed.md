# A new profile of a large collection has no hits until it is indexed

## Found by

The developers, who documented it as a limit.

## Symptom

Nodes with over 200,000 entities report their shards missing, with `schema_not_ready`.

## Cause

A new profile has no earlier definition to fall back on, and a scan of more entities would miss the deadline. See [added profiles](../added-profiles.md).

## Fix

- While the `PUT` that adds a new default is in progress, queries that name no profile fall back on the replaced default. Any other `PUT` of the collection waits too: a tester found that a repeated one was acknowledged 4 s before its default took effect.
- A node scans any number of entities for two queries at a time, within half of their deadlines.

Open for a build that outlasts the 10 s of its `PUT`, if queries are too many or their deadlines too short for a scan. Using the replaced default for longer would give scores that contradict an acknowledged schema. Publishing the best entries first is untried.

## Cost

Scans slow the build.

## Test

`TestReplacedDefaultServesOnlyWhileItsChangeIsInProgress`, `TestNewProfileOfALargeCollectionIsScannedIfTheDeadlineAllows` and `TestKnownIssueUnindexedProfileHasNoHitsAtAShortDeadline`.
