# The race detector and the invariants build

No test ran with `-race`, and buffers under 1 MiB were on the Go heap, where a use after `Free` reads the right values. Tests seldom
reach 1 MiB. A larger buffer was unmapped, but the next mapping often took its addresses.

With the tag `invariants`, every buffer is a mapping, and freeing one replaces it with inaccessible pages that are never released.
Filling freed memory with a pattern was not built: it shows a late read only if a test checks that value.

`.ci/race` runs a selection, because the model tests of `store` and `index` are mostly single-threaded and slow with the detector:
each package had used over 70 CPU seconds, and was not finished, when a run timed out on a busy machine.

- The log, the event loop, the transport, HTTP and the drivers, which took 26 CPU seconds.
- The tests of `store` and `index` that are concurrent or free segments.
- The upgrade tests, whose 9 servers are built with the test's flags, and merge, restore, restart and answer queries. A test with 15 servers and
  256 shards used 92 CPU seconds and missed a timeout on the busy machine, so it is not included.

The first run reported no data race and no use after free.

The detector does not watch mapped memory, so a race on a buffer's content shows only as a wrong answer. The arenas of records and lists
reuse blocks within one mapping, which cannot fault.
