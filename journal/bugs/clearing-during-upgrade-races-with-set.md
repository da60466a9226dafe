# During an upgrade, a counter `set` still races with a clearing

## Found by

An independent tester's checker (written by a model), in 2 of 3 rolling upgrades from 0.2.0 with partitions.

## Symptom

An expired entity with increments of 241 was renewed with a `set` to 235, and read -6. Nine runs without an upgrade had no such case.

## Cause

By reading: [the fix](counter-set-subtracts-twice.md) needs op format 3. Before it, upgraded nodes cleared in the old format.

## Fix

An upgraded node clears nothing until the format is 3. A node of 0.2.0 still clears, which no later version can change.
Its replicas apply both subtractions, so the upgraded ones must too, and the origin of the `set` cannot know of a clearing op that has not reached it.
Withholding the promises that advance the old node's horizon was rejected without being built: it misses shards whose members are all old, and stops all reclamation during an upgrade.

## Cost

Expired entities stay on disk until the upgrade is complete.

## Test

`TestNoClearingOpIsLoggedDuringARestoreOrAnUpgrade`. `TestKnownIssueCounterSetRacesWithClearingInOpFormat2` shows the case that stays open.

## Since 0.4.0

The open case needed a node of 0.2.0 that clears entities. The [minimum version](../minimum-version.md) removed that cause, and the test for it.
