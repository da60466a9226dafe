# An export cursor gave the read token data of deleted entities

## Found by

An independent tester of limits and security (a model). The leak of ids was found while fixing it.

## Symptom

An edited cursor returned the set elements of a deleted or expired entity. An unedited one could hold the id of such an entity, in plain base64.

## Cause

A page that continues within a set did not check that its entity is still visible. A cursor holds the last key that its page visited, hidden or not, and had only a checksum.

## Fix

The continuation makes the same check as the start of a line, and ends the line if the entity is hidden. That also covers an unedited cursor that was saved before the deletion, which authentication alone would not. From op format 3 on, cursors are encrypted like those of queries. Plain ones are still read, because cursors do not expire.

## Cost

Export cursor format 2, which is 48 characters longer and belongs to one cluster.

## Test

`TestExportPositionWithinASetShowsNothingOfAHiddenEntity` in `internal/engine/store`, and `TestExportCursorHidesItsID` in `internal/server/request`.
