# Two concurrent changes of a rank profile made feeds blank

## Found by

An independent tester of schemas and retention (a model).

## Symptom

Above 200,000 entities a node, every shard was missing with `schema_not_ready` until the second definition was indexed.

## Cause

The router listed the unindexed definitions before its proposal, so it missed one that was committed in between. That one became the fallback, and nodes dropped the only indexed definition.

Separately, `SetCollection` read the state of each build several times while builds were ending. It kept a third ranking now and then, and the second pass that was meant to remove that one could remove the only indexed one.

## Fix

The proposal names the version that the router checked, and the leader treats every later definition as unindexed. `SetCollection` decides from one reading of each build, in one pass.

## Cost

None.

## Test

`TestConcurrentProfileChangesKeepTheIndexedDefinition` in `internal/cluster/meta`.
