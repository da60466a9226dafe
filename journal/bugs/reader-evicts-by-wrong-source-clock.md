# A reader evicts by the wrong clock of its source

## Found by

An independent tester (a model).

## Symptom

After one restart of its source with a fast clock, a reader lacked all entities of a collection with retention, and later uploads. A restart did not help.

## Cause

The source sent its raw clock before it had heard a peer. The reader had been allowed to evict once and for all, and the saved eviction time could only rise.

## Fix

A reader takes the time only from a source that serves shards, and evicts only while one of them is current. A store whose eviction time is ahead of the confirmed time lowers it and indexes the entities again. Its shards are stale until that is done. A snapshot is loaded with the lowered time.

## Cost

A reader evicts nothing during a split. Undoing evictions scans the stored entities of each collection with retention.

## Test

`TestReaderEvictsOnlyByTheTimeOfACurrentSource` and `TestCorrectedClockUndoesEvictions`.
