# Long lists that come from disk

## Problem

The standard viewers have 530 elements, loaded by one op and all cached. Real ones have about 2,700, mostly on disk, and each element has its own
stamp: 27 bytes instead of 9. The budget for a miss and four more adds on three replicas is about 200 µs.

## Method

`go test ./internal/engine/store -run xxx -bench RealViewers -benchtime 1x`: 500 viewers, three sorted runs and 15 buffered adds each, with caches of 1 and 2 MiB.
Figures are CPU time for one lookup. *From disk* includes the eviction of the pages, about a tenth. The machine had 2 cores and a load average of 30 to 45,
so one binary varied by a third, and only ratios carry over. The figures in bold are from alternating runs. The first row lacked an untimed pass that grows the heap, and gave 416 and 649 in a quieter minute.

## Options

| Option | In the page cache, µs | From disk, µs | Kept |
|---|---|---|---|
| Decode, hash and sort the set (1339612) | **545, 552** | **982, 854** | |
| The same encoding, read more cheaply (08d27de; now `-store.op-format 1`) | **254, 274** | **510, 398** | as the fallback |
| Prototype: sorted keys and expiry times, with no removes, write buffer or separate fields (b8a0862) | 37, 50 | 91, 183 | |
| A hashed set beside each set | **99, 95** | **270, 203** | yes |
| Keys inside the set's record | not built: it reads more bytes, and reading was the largest part; snapshots would need converting | | |
| Evicted cache entries in a scratch file | not built: every viewer needs memory for pending adds, and a restart loses the file | | |

The second row combines four changes. Two have figures of their own:

- To end a scan, Pebble read the next block, which held another viewer's set. A block property now prevents that. Allocation for a miss fell from 268 to 154 KB, of which about 40 KB
  came from reusing the sort's memory, and to 75 KB once merges reused theirs.
- AVX-512 computes both hashes of eight elements at once. Profiles give 87 µs for hashing before and 28 after. One pair of whole runs with `GODEBUG=cpu.avx512dq=off` gave 262 against 244 µs,
  and 557 against 441 from disk. Checkpoints use it too.
- Merges and summaries locate elements without decoding their stamps.
- The bucket sort's insertions take no branch.

The first guess was that this would be nearly as good as a new layout. The prototype showed a further factor of three to five.

## Hashed sets

A stored key needs no exact stamp. It holds an interval, in seconds, that contains the time of its latest add whatever copies of the op arrive, and likewise for removes.
Intervals merge by maximum, so adds remain blind writes. If intervals overlap each other or the expiry, the miss reads that one set too. By calculation that affects 3% of misses
with 2,500 elements that expire evenly over a week; a `ttl` of hours would make it most of them. An add and a remove within about 6 s stay undecided until a sweep rewrites the set.

Hashed sets are local, so snapshots, backups and digests are unchanged. They start with op format 2, after which no node returns to 0.1.0 anyway.

| Cost, without and with hashed sets, two alternating runs | Without | With |
|---|---|---|
| An add to a long set, µs | 4.8, 4.8 | 6.5, 5.7 |
| A standard op, µs (`-bench 'Node$' -store.items 1000000 -store.shards 16 -store.traffic 10s`) | 1.8, 2.0 | 2.1, 1.5 |
| Import of a standard viewer, µs | 232, 247 | 379, 273 |
| A standard viewer's lookup with lists ten times the cache, µs | 50, 64 | 39, 39 |
| Disk for each entity of the standard data, bytes | 256 | 393 |

## What still grows with the sets

- An add costs 4.6, 6.1 and 12.9 µs with 500, 2,500 and 7,500 seen items, at one add a second for each viewer. Applying and checkpointing it reads no set. But every fourth checkpoint rewrites
  Pebble's base level, which here is all the data. That level is limited to 512 MiB, so by extrapolation this costs at most 2% of a core for each node. A smaller base level was not tried: it adds a disk read to each miss.
- A [digest](digest.md) reads each changed set once, when it is requested.
- Half of a miss from disk is the kernel's read of 35 KB.
