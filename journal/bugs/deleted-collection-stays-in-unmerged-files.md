# A deleted collection's content stayed in `unmerged/`

## Found by

An independent tester (a model).

## Symptom

The ops stayed in the file for good, and the runbook would have had an operator send them to a later collection of that name.

## Cause

A line named its collection only by name, and an unknown name was kept.

## Fix

A line also holds the collection's id and the op's catalog version, and is erased once that collection is deleted.

## Cost

Lines that 0.1.0 or 0.2.0 wrote are kept. Their name may be unknown only because the node's metadata is old, and they may be an op's only copy.

## Test

`TestUnmergedOpsOfADeletedCollectionAreErased`. `TestKnownIssueUnmergedOpOfAnOldVersionOutlivesItsCollection` shows the case that stays open.
