# A start waited 21 s for a compaction

## Symptom

After `kill -9` of a node with 62 million items, `pebble.Open` took 21 s.

## Cause

`Open` flushes an empty memtable, which starts any compaction that is due, and later waits for all compactions before it lists obsolete files. The store throttles those to a fifth of a core.

## Fix

The store gives Pebble its own `CompactionScheduler`, which grants nothing until the indexes are loaded. `TestOpenDoesNotWaitForACompaction` blocks every compaction and requires `Open` to return.

The first attempt returned 0 from `CompactionConcurrencyRange` during `Open`. Pebble divides by that number, and panicked in the power-loss test. Only lifting the throttle would have left several seconds.
`Close` waits for compactions too, and now lifts it.
