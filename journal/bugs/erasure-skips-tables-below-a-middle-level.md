# An erasure skipped the last level's tables in a store with a middle level

## Symptom

A new test expected the erasure of a whole shard to replace all of its tables. 96% of their bytes stayed.

## Cause

Pebble rewrites a table of its last level only if another overlaps it, so an erasure added a table with deletions at both ends of its range. That works if the table goes
straight to the last level, as in every earlier test. A compaction into a middle level cuts its output at the boundaries of the level below, so the two deletions
ended up in two tables, with nothing between them.

A purge on its way down still met the record that it shadows. But a table of the last level that held both, after a compaction during a backup, was not rewritten, and kept the content.
No test has shown that case itself on such a store.

## Fix

The added table also deletes an impossible key inside each table of the last level. `TestPurgeInALargeShardRewritesOnlyItsTables/after_a_restart` failed without that.
