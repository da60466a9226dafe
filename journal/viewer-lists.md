# Viewers' lists and digests

## Problem

Every feed reads three sets of about 530 elements in all, as sorted fingerprints. The sets do not fit in memory at full scale, 13% of writes change them, and elements expire.

## Design

A set is one record, sorted by fingerprint, and a viewer's sets are adjacent, so a miss is one short scan with no sort. Fingerprints are recomputed instead of stored, which saves 8 bytes an element.

The cache holds 8 bytes an element and no stamps. It keeps the highest timestamp of the set's adds and of its removes, and the last four writes. A write newer than the opposite kind's maximum is known to win. Any other write, or an expiry, drops the list, and the next read reloads it.

## Measurements

By the method of [store-write-path.md](store-write-path.md), for all three lists of a uniformly drawn viewer, with the files in the page cache:

| Case | CPU |
|---|---|
| Cached | 0.83 µs |
| Lists ten times the cache | 69 µs; 82 µs with row blocks |
| The same, when a merge decodes every element instead of copying spans (before c27a5c5) | 77 µs |

A miss is several times more expensive than expected. It visits every level of the tree, because an active viewer has an operand in each. A third of the time is seeking, a quarter merging and a quarter hashing.

## The cache started empty

The first cluster run at 10 million items missed on 75% of feeds, at 78 µs per query: each of three regions had to miss once on each of 200,000 viewers. The one-node benchmark had hidden that by warming the cache itself. Since 374fd8a, the cache's free space is filled when a viewer is created and when a shard is loaded. The next cluster run spent 11 µs per query on lists, and the node that was inspected had no miss. The price is memory: the cluster grew from 12 to 22 GiB, of which a larger write buffer is a part. A node caches 355 MB of lists, and since they are on the Go heap, the collector's default setting doubles that.

## Digests

Convergence is checked by polling digests, so a full scan of the items was too slow. An incremental digest normally needs the old value, which an increment does not read. The solution is a term that is linear in the counter: an odd hash of (entity, field) times the total, modulo 2^128. Registers are read anyway. Every start recomputes this sum and compares it with the saved one, which also detects a lost or repeated merge operand.

[packs.md](packs.md) has newer figures for the scan. Sets have no such form, since an add may or may not be new. They are scanned, and the result is reused until a set changes. A scan takes 40 ms for a shard of about 450,000 elements (48 ms before c27a5c5). By extrapolation, one poll of all 768 replicas costs 30 s of CPU while sets are changing, and almost nothing afterwards. In a cluster run under query load, the digests were confirmed 4.6 s after the merge had ended. Watch a merge through the status endpoint, and ask for digests when it has ended.

## Outside the Go heap

Since bf611d5 an entity's lists are one block of a mapped arena, changed in place and copied out for each read. The cluster's memory
with 10 million items fell from 21 or 22 GiB to 15.3 GiB, and a read from 8 to 4 µs under load, since it no longer allocates a new list
after a write. A node's Go heap is now about 350 MB, mostly write buffer and identities, which hold no pointers. At 5debe96, with the heap on huge
pages, the cluster used 17.9 GiB after 120 s at the peak.

Size classes were rejected without a trial: lists only grow, so the blocks of small classes would stay unused. The arena instead
compacts itself a little with each allocation, and the same sweep evicts by CLOCK.

The cache, and the map of hidden entities, had found an entity by its unkeyed 128-bit XXH3. Two adjacent words of an id can be exchanged
without changing that hash, so a chosen id could read another's lists or be taken for purged. Both now use a hash with a random seed.

## Writes that a split held back

One timestamp for all of a list's adds could not decide an older remove, so a merge invalidated nearly every list of follows. The
bound now has two levels, with a 64-bit Bloom filter of the keys written last, and a read reloads only the invalid lists (9565da9). The gain
was not timed by itself.

A miss still costs 43 to 86 µs on a 2-core machine, depending on its other load, and [about 200 µs](benchmark.md) in a busy cluster. It is spread evenly over seeking, merging, decoding,
hashing and sorting, so only storing the keys themselves would cut it, at twice the disk space. [That came later](real-viewers.md).

A miss hashed each element three times: to check the set's order, for its shard and for its key. Without the first, and with reused memory for the keys
(0107862), it takes 43, 41 and 49 µs instead of 58, 56 and 57 (alternating runs of `-bench Node -store.items 2000000 -store.shards 24 -store.traffic 5s`
on a 2-core machine; the later build also has other changes to the store). About half of the rest is Pebble's seeks.
At eea7ea6, `feeddb bench --items 2000000 --rate 30000 --duration 3s --warmup 1s` took 612 µs a query with `--server-arg=--list-cache-mib=3` and 468 with 512 MiB, in one run each.
That is 31% more CPU, where earlier runs gave 40%.
