# A deleted collection's content stayed in `unmerged/`

## Found by

An independent tester (a model).

## Symptom

The ops stayed in the file for good, and the runbook would have had an operator send them to a later collection of that name.

## Cause

A line named its collection only by name, and an unknown name was kept.

## Fix

A line also holds the collection's id and the op's catalog version, and is erased once that collection is deleted.
A line of 0.1.0 or 0.2.0 is erased once the catalog has a deletion and lacks its name. A node whose metadata is an unconfirmed copy erases nothing.

## Cost

A line of 0.1.0 or 0.2.0 is kept if its name is in use again at the node's next check. No catalog says when a collection was created, and the line may be an op's only copy.
An untried improvement is to add the collection's id to such lines at the first start, which would cover later recreations.

## Test

`TestUnmergedOpsOfADeletedCollectionAreErased` and `TestUnmergedOpOfAnOldVersionIsErasedWithItsCollection`. `TestKnownIssueUnmergedOpOfAnOldVersionOutlivesARecreatedCollection` shows the case that stays open.
