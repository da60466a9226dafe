# Restores keep a query with `include_deleted` from finishing

## Found by

An independent tester (a model).

## Symptom

With 200,000 deleted entities and 100 restores a second, each such query timed out.

## Cause

`searchWithDeleted` starts again whenever any entity of the collection has been restored meanwhile.

## Fix

Open. It would suffice to check the entities that moved.

## Cost

None so far.

## Test

`TestKnownIssueEachRestoreRestartsASearchWithDeletedEntities`.
