# Retention, deleted entities and deleted collections

Nothing ever left memory: a purge keeps its id, and a delete keeps everything. A collection of stories or sessions grew without bound.

## Freeing an entity on replicas that do not coordinate

Hiding expired entities is a filter. Freeing them is the problem: an op can arrive for an entity that one replica has freed and another has not.
If it renews the entity, the first shows one field and the second all of them, for good. The options were compared by argument, and only the last was built.

| Option | Why not |
|---|---|
| Each replica frees behind its own horizon | The case above. Horizons differ, and an old disk brings the state back. It is now the planted bug "free entities without clearing them" |
| The op that renews an entity carries a reset mark | Increments have no stamp, so a replica cannot tell which of them precede the reset |
| Split an entity's history at long gaps between its ops | A gap is certain only once the horizon has passed it, so each entity needs several states for a day, and every increment a time |
| Ignore ops on an expired entity until it is freed | A returning user's writes would be lost for a day |
| **One replica logs a clearing op** | Chosen. State stays a function of the log, so snapshots, readers and old disks need no rule of their own |

A clearing op is made of ordinary changes: nulls and removes stamped just below the horizon, and the negated increments. Any later write wins over it.
What remains merges like no state, so each replica drops it whenever it likes. Three details were not obvious:

- Subtracting is not idempotent. Only the shard's first replica clears, after it has synchronized with the current members and applied its own earlier ops. A salvage discards clearing ops.
- The *written* mark has no stamp and cannot be cleared. With retention it does not affect visibility, so the digest leaves it out.
- A cancelled decayed sum keeps its top position, which truncates smaller increments. The record stays until an increment of 1 reaches that position.

A counter's `set` and a clearing op [no longer subtract the same increments](bugs/counter-set-subtracts-twice.md). One race remains:
[a register of a drained node that returns after the retry window](bugs/drained-register-meets-dropped-entity.md).

## Keeping queries cheap

The router adds one range filter, so the index, its heads and the top tier need nothing new. But freeing waits a day, and with `max_age` of an hour 96% of an index
would be expired. Under a profile without time they would fill the tier. So a node *evicts* them from its index 5 s after their expiry, which the tier sees as removals.

Eviction first had a wrong answer: a node that is cut off evicts by the previous `max_age`, and lacked those entities after the heal. It now indexes them again before it adopts the catalog.
The alternative, raising everyone's cutoff to that of the isolated region, would destroy what the user had just asked to keep.

## Does it level off?

Three regions with one storage node each, 12 shards, `--retry-window 10s`, `max_age` 30 s. 500 uploads/s of about 500 bytes with a set, and 500 increments/s, about a third of them on expired ids.
The machine had 2 cores and a load average of 25 to 40 from other work. The figures are those of the node that clears.

| Time, s | Uploads | Indexed | Freed | Anonymous memory, MiB | Data directory, MiB | Feeds proven by the tier |
|---|---|---|---|---|---|---|
| 30 | 15,075 | 15,075 | 0 | 57 | 10 | 132 of 136 |
| 60 | 30,057 | 19,259 | 0 | 96 | 19 | 150 of 150 |
| 121 | 60,200 | 18,001 | 22,935 | 122 | 41 | 106 of 106 |
| 181 | 90,284 | 17,626 | 55,965 | 126 | 25 | 84 of 84 |
| 240 | 120,102 | 23,475 | 84,840 | 134 | 36 | 62 of 62 |
| 271 | 135,336 | 17,799 | 103,541 | 133 | 45 | 90 of 90 |
| 330, starved by builds | 151,336 | 14,000 | 110,043 | 133 | 38 | 10 of 14 |
| 390, catching up at 860/s | 183,336 | 28,000 | 136,748 | 191 | 50 | 48 of 50 |

The uploads then went to a collection without retention: 209 MiB of memory and 77 MiB of disk after 90 s. A minute after its deletion, memory was 119 MiB and every digest was zero.
Two minutes later the store was under 1 MiB on two nodes, and still waited for its rewrite on the third.

The first run did not level off. The pass slept after every 48 entities when the processor was contended, freed about 100 a second, and had 130,000 left after 7 minutes.
It now works for a quarter of the time that its last yield took, up to 20 ms. The cost of the filter for each query was not measured.

## Deleted entities

`include_deleted` must search them by any field. Reading them from disk for each query, or building an index on first use, would miss a 50 ms deadline. A flag in the main index would
cost every feed. They are in a second entity store without rankings, which is scanned, and whose records move to a mapped file beyond 4 MiB.

## Deleted collections

An id is one byte in every key, so ids must be reused. Each keeps the catalog version of its last deletion. Ops already carry their catalog version, and a shard's metadata records the deletions that it has dropped.
That one comparison covers late ops, old disks and old snapshots. Dropping inside the schema change would have been simpler, but writes to other collections would have waited for the scan.
