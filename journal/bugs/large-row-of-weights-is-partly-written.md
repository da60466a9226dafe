# An import replaced a map of weights with a part of its row

**Effect.** A row too large for one op is written as a `set` and increments. If a weight was beyond the range of an increment, or the map beyond 64 MiB, a later part was refused.
The import stopped, and the entity kept the first parts instead of its earlier map.

**Cause.** The check before the first part tested only the length of the keys.

**Fix.** It also tests their total size and the numbers, and refuses the row whole. The test is `TestLargeRowWithExcessiveWeightsIsRefusedBeforeItsFirstPart`.
