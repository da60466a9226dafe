# A disk that returns after the retry window repeats an increment

## Found by

An independent tester (a model).

## Symptom

A cut-off node logs an op that no peer receives, and the client resends it elsewhere. The node runs on an empty directory for longer than the retry window, and then on its original one.
Every replica then counts the increment twice, and a set element that was removed meanwhile returns.

## Cause

The promises of the process on the empty directory let its peers reclaim the op's identity and the tombstone. They then fetch the old entry from a member, and only handoffs check an entry's age.

## Fix

Open. An untested idea is to salvage such entries at the start, as a handoff does. Until then, erase a directory once its node has run on another.

## Cost

None.

## Test

`TestKnownIssueRestoredDiskRepeatsIncrement`, which also checks that the increment counts once within the retry window.
