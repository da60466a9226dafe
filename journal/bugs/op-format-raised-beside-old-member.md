# The op format was raised just after an old node was added

## Found by

An independent tester of upgrades (a model).

## Symptom

Shards moved to a node of 0.1.0, which exited at the first op of the new format.

## Cause

The raise checked the members, and the add checked the format, each before its commit. Either could commit in between.

## Fix

Both checks run inside the commit: a raise fails if the map has a node that did not report, and a change of the map fails if it adds a node that cannot read the format.

## Cost

None.

## Test

`TestOpFormatAndMembersAreCheckedInOneCommit` in `internal/cluster/meta`.
