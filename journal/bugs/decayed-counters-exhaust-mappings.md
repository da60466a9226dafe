# Many decayed counters crash storage nodes

## Found by

An independent tester (a model).

## Symptom

With about 32,500 decayed counters in all schemas, storage nodes crash, and can crash again at each start.

## Cause

Each such counter took two memory mappings, even in an empty collection. Linux allows 65,530 by default.

## Fix

The counters that one schema change adds share their tables. Huge pages are advised, which splits a mapping, only once a table has outgrown its small pages. A new collection is checked against the memory limit, as a changed one is.

## Cost

Zone maps are read with a stride. A node beyond 75% of its memory refuses a new collection.

## Test

`TestLargestSchemasFitTheMemoryMappings`.
