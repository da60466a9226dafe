# Restarting from saved indexes

## Problem

A node with 62 million items on 3 cores served 135 s after `kill -9`: 67 s of reading the store, 44 s of indexing, and [21 s in `pebble.Open`](bugs/start-waits-for-a-compaction.md). The target is 15 s,
which is 720 ns of CPU an item. Only scanning the store in Pebble costs 460 ns, so a start can neither rebuild nor compare the saved state with the store. It has to know what has changed.

## Result

On a quiet machine, with 62.5 million items in 8 shards, and 10 minutes of writes at 10,000 ops/s after the image. That is 87% of the deltas at which a new image is due.

```sh
go test -c ./internal/engine/store
FLAGS="-test.run none -test.benchtime 1x -test.timeout 0 -store.items 62500000 -store.shards 8 -store.directory DIRECTORY"
./store.test $FLAGS -test.bench PrepareRestart -store.traffic 10m
taskset -c 0-2 ./store.test $FLAGS -test.bench BenchmarkRestart
```

| Start | Runs | Seconds: median, worst | Image; deltas, s | CPU an item | Memory an item |
|---|---|---|---|---|---|
| Rebuilding, without the files | 1 | 110.9 | | 4,613 ns | 260 bytes |
| **Saved, in the page cache** | 3 | **9.5, 9.7** | 6.7; 2.2 | 399 ns | 262 |
| Saved, evicted from the page cache | 3, alternating with the above | 11.4, 11.5 | 8.0; 2.6 | 466 ns | 261 |

The last row's files may still have been in the cache of the virtual machine's host. These runs open the store only. In real processes, `feeddb bench --dense --items 4000000 --rate 300 --scenario kill-node`
was ready 3.8 s after the restart, of which the store took 2.6 s, with all nodes on four shared cores. Its gates and its comparison with brute force passed. A whole node was not run at full size.

| Cost at full size | |
|---|---|
| Image | 189 bytes an item, 146 s, and 960 ns of CPU an item. One every 12 minutes is 8% of a core, and 16 MB/s |
| Deltas | 60 bytes an op, which is 0.6 MB/s |
| Memory of a save | 4 bytes for each entry of the largest segment |
| Checking the stored entities after a start | One throttled scan, which was not timed |

The cost under load is from `feeddb bench --dense --items 2050000 --viewers 1000 --rate 600 --duration 45s`, with three storage nodes and their routers on four shared cores.
The first two rows alternated, and give the median and the worst run. Every answer was right, and no run of ten minutes was made.

| Variant | Runs; those that failed a latency gate | Cores of the three nodes | Query p99, ms | Immediate write p99, ms | Resident GiB |
|---|---|---|---|---|---|
| Nothing is saved | 3; 1 | 0.39, 0.39 | 6.0, 23.3 | 27, 71 | 2.94 |
| An image for each sixteenth of the entities, which was every 40 s | 3; 1 | 0.61, 0.66 | 6.8, 10.7 | 26, 32 | 2.93 |
| **And for at least a million**, so only deltas in this time | 1; 0 | 0.40 | 3.7 | 22 | 2.91 |

The limit is the disk's 8 s for 12 GB, or about 2 s of copying and page faults from the page cache. The rest of the image's time is decoding rows and filling the id table.

## Designs

| For the changes since the image | Outcome |
|---|---|
| Keep the node's log since the image, and replay it | Not built. Increments are not idempotent, so the image would have to be of one instant, which stops writes or copies 16 GB on write |
| Save the changed keys, and read them from Pebble | Not built. A read costs 10 to 20 µs, and 10 minutes change 3 million entities. It is used for the few that are hidden, large or changing |
| **Save each changed entity's values at each checkpoint** | They are idempotent, so the image may be wrong about any entity that a delta has |

| For the image | Outcome |
|---|---|
| Map the memory as it is | Not built. Files would have small pages, free records would keep purged text, and stripes depend on a seed of the process |
| **Entities by slot, and segments as arrays** | 189 bytes instead of 254. The id table and the counters' bitmaps are rebuilt |
| Validity by a version of the analyzer | Not built. Whoever changes a table of Unicode or a signature's bits would have to remember it. The hash of the executable cannot be forgotten, and costs a rebuild at each upgrade |

Three things had to change outside the new code:

- Words were hashed with a seed of the process, and are now hashed with the cluster's secret. So is the map of entities that are in no index, with a key that the image holds.
- A word of a counter's bitmap belonged to one stripe. Loaded entities keep their slots but not their stripes, so bits now change atomically.
- A segment keeps the postings of purged entities, which with the secret beside them reveal their words. Compacting before each save would take 150 s of CPU, so a save filters them.
  Text signatures depend on which of two lists was shorter at the build, so a filtered list keeps its original count.

The first loader took 590 to 670 ns an item with 10 million items on busy cores. A profile gave 96 ns to checking and counting each record's values in three passes, 82 to the id table, and 48 to the bitmaps.
Those became one pass, pages that are split while empty, and a lookup without branches. They were not measured one by one.

## Tests

`TestPowerLossAtEveryWriteOfSavedIndexes` opens the disk as of every write of these files and of Pebble's manifest, and compares the memory with that of a rebuild. Seven bugs were planted by hand:

| Planted bug | Found by |
|---|---|
| A delta takes the values of an entity that has changed again | `TestSavedIndexesUnderConcurrentWrites` |
| The delta of an unfinished checkpoint is trusted | `TestPowerLossAtEveryWriteOfSavedIndexes` |
| An outdated entry is saved as current | `TestLoadedIndexEqualsBruteForce` |
| An entity that was saved twice is loaded twice | `TestEntityThatMovesDuringASaveIsLoadedOnce` |
| An erasure keeps the old image | `TestSavedIndexesAreErasedWithTheirContent` |
| A bulk load defers a reused slot | `TestBulkLoadEqualsBruteForce` |
| An eviction during a save is in no delta | No test at first, so `TestEntityEvictedDuringASaveIsLoadedInOneState` was added |

## A restart soon after an import

A whole node with 6 million items was ready 13.1 s after `kill -9`, a minute after its import: 1.6 s for the image, 10.7 s for the deltas, and 0.8 s for all else (one run, all nodes on four shared cores).
That is slower than a rebuild. The image was from the first third of the import, and the pause after it, four times its duration, had not ended. So the deltas held 4 million new entities, which went through memtables, flushes and compactions.

| `BenchmarkRestart` with `-store.saved-share 0.34`, 6 million items, 3 busy cores, 3 alternating runs | Seconds: median, worst | Resident bytes an item |
|---|---|---|
| Each entity of a delta is put | 7.4, 8.0 | 367 |
| **The new ones are indexed in one build** | 5.9, 6.3 | 286 |

The pause now also ends once a flood of writes has. A large node still has a slow restart until its next image is complete, which is about 4 minutes after an import of 62 million items.
A whole node of that size was not restarted. The 0.8 s around the store should not grow with the items.

## Images that are not worth writing

Loading 2 billion items [took 828 s instead of 516](full-size-2.md), and each node saved about five images meanwhile. A save takes 2.3 µs an entity, and the next is due after changes to a sixteenth of them.
So from about 27,000 changed entities a second, an image is outdated when it is complete. Until the first image, checkpoints write no deltas either.

| Rule | Outcome |
|---|---|
| No save while that many entities change | Not built. A node under such writes would never have an image, although one with half of its entities in deltas still starts three times as fast as a rebuild |
| **No save for 30 s after the node has gained 20,000 entities a second over 10 s** | The memory limit ends every such growth. A load of 62.5 million items wrote none, and the only one began 40 s after it |

The gain in the load's time was not measured by itself. A save could also [begin before the disk was measured](bugs/image-started-on-an-unmeasured-disk.md).

On cores that other processes also used, that image took 591 s, because the throttle gives way. The pause of four times as long would have left an hour of deltas, which take 13 s to replay.
It now ends once images average 16 MB/s, as they did without contention.

## Installing a shard

An empty replica took 330 s, and the target is 120. `-test.bench InstallSnapshots` installs every shard from files on 3 cores.

| Variant | 10 million items, busy cores, one run each | 62.5 million, quiet, one run |
|---|---|---|
| Before: one goroutine stages, reads back and puts each entity through memtables | 47.4 s; 9.9 µs of CPU an item | |
| All cores read it back, and `BulkLoad` indexes it in one build | 36.5 s; 7.9 µs | |
| **Also staged during the previous installation** | 31.6 s; 8.2 µs | **151.5 s**; 5.9 µs; 263 bytes an item |

That run used 2.4 of its 3 cores. A build has a small first part and then one for each processor, so the last part ran alone. The first part now runs beside the others.
In three alternating rebuilds of 10 million items on a machine that was short of memory, indexing took 10.2 s (worst 10.7) instead of 10.4 (11.4). That is within the noise, but relative to each run's unchanged
reading phase it fell from 1.02 to 1.21 times that to 0.91 to 0.98. The full size was not run again.

**The target is missed.** 5.9 µs on 3 cores is 123 s without any idle time or download. About 2.7 µs are the build, as in a rebuild, and the rest is decoding each entity twice and writing and reading its table.
Indexing from the stream would save about 1 µs, but must hold back checkpoints, evictions and deletions while it stages. Only copying a peer's segments would change the order of magnitude, and those mix all of its shards.

A later profile of an installation of 10 million items, at 6.0 µs each on 2.6 of 3 cores, is flat: 35% is the build, 29% putting the entities, 18% staging, and 4.5% a compaction in which Pebble rewrites
the installed tables, probably for their range deletions. Scoring a build's entries, which ran on one core, now uses all. In three alternating builds of 6 million items on four busy cores, that kept 3.5 of them in use
(worst 3.5) instead of 3.2. Their wall times were within the noise. Leaving out the range deletions for an empty shard was not built, because the shard can gain records between its staging and its installation.

## Not done

- **A further rank profile still took 80 bytes an item,** until [it left out its words](further-profiles.md). Postings are in the order of the profile, so profiles cannot share them. Words and their signatures are about two thirds of that.
  A profile could omit them until it is first searched by text, but that search would then wait for a build of minutes, or need a plan that reads another profile's whole lists.
- **The merge after a 10-minute split** is unchanged. On a node that saves indexes, its checkpoints now also write deltas.
