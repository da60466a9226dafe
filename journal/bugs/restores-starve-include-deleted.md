# Restores keep a query with `include_deleted` from finishing

## Found by

An independent tester (a model).

## Symptom

With 200,000 deleted entities and 100 restores a second, each such query timed out.

## Cause

`searchWithDeleted` started again whenever any entity of the collection had been restored meanwhile.

## Fix

The index logs the ids of restored entities. After its two scans, a search looks up only those ids, and removes repeated hits.

## Cost

One small allocation for each restore. A query with caps still starts again if one of its candidates moves and changes its score meanwhile.

## Test

`TestRestoresDoNotRestartASearchWithDeletedEntities`.
