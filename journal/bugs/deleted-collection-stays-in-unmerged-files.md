# A deleted collection's content stayed in `unmerged/`

## Found by

An independent tester (a model).

## Symptom

The ops stayed in the file for good, and the runbook would have had an operator send them to a later collection of that name.

## Cause

A line named its collection only by name, and an unknown name was kept.

## Fix

A line also holds the collection's id and the op's catalog version, and is erased once that collection is deleted.
A line of 0.1.0 or 0.2.0 gets both at the node's start, from the catalog on its own disk, and is erased if the catalog has a deletion and lacks its name.
A node whose metadata is an unconfirmed copy changes nothing.

## Cost

Such a line is kept if the node had learned of the recreation before its upgrade. It then equals a line of the new collection: no catalog says when a collection was created, and the line may be an op's only copy.

## Test

`TestUnmergedOpsOfADeletedCollectionAreErased`, `TestUnmergedOpOfAnOldVersionIsErasedWithItsCollection` and `TestUnmergedOpOfAnOldVersionIsErasedWithARecreatedCollection`.
`TestKnownIssueUnmergedOpOfAnOldVersionOutlivesARecreatedCollection` shows the case that stays open.
