# Memory after an import

**Problem.** 100,000 rows of 1.6 KB took 6.2 KB of resident memory each on a storage node, and 4.3 KB each on the router, which stores none of them.
Ninety seconds later nothing had been returned.

| Part of a storage node's 620 MiB | MiB | Grows with the data |
|---|---|---|
| The Go heap: the write buffer, the memtables' terms and network buffers, and as much garbage again | 350 | No |
| Mapped files: the values, and the executable | 167 | Yes |
| Indexes, small values and builds in progress | 100 | Yes |

The first guess was the index of the text. The cause is the runtime. It lets garbage grow to the size of the live heap, although that is mostly
a buffer without pointers. And an idle process allocates too little to start a collection, so it never learns that the buffers are dead.

| Option | Outcome |
|---|---|
| Allow garbage of 64 MiB or twice the scannable heap, rounded up to a quarter of the live heap | Chosen for storage nodes. Nothing changes below 85 MiB of live heap |
| Collect 1, 2, 4 ... 64 s after allocation falls eightfold | Chosen. One collection is too few: pools need two, and the checkpoint comes up to 45 s later |
| `debug.FreeOSMemory` | Not tried. It releases all pages in one call that cannot be preempted, on nodes that may have one processor |
| A smaller write buffer | Not tried. It would combine fewer increments and cause more compactions |

Anonymous memory in MiB, one run each on two cores that other work kept saturated. Mapped files are 168 MiB throughout. The two changes were not
measured separately, and the later build also divides the write buffer among the nodes of a machine, which may lower the first row.

| Process | Before | After |
|---|---|---|
| Three storage nodes, at the end of the import | 455, 452, 411 | 384, 316, 417 |
| The same, 20 s later | 531, 527, 481 | 246, 225, 315 |
| The same, 90 s later | 473, 466, 423 | 177, 184, 173 |
| The router, at those times | 410, 410, 410 | 258, 24, 24 |

Sizing uses sums of the index's own allocations, by collection. Resident memory would count the fixed buffers against a small sample.
