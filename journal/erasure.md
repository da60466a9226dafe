# A time limit for erasure

A purge left answers at once, but a search of the data directories still found the text.

| File | Why it stayed |
|---|---|
| Log | A segment was closed only at 32 MiB, and only closed segments are deleted. A quiet cluster kept the text for ever |
| Store | It was rewritten by the sweep, which follows the reclamation horizon: every 6 hours, and never while a replica is unreachable |
| Store, last level | A compaction during a backup keeps both the record and its purge, and Pebble's `Compact` does not rewrite a table of the last level that nothing overlaps |
| Store, after a shard has moved or was replaced by a snapshot | A range deletion only shadowed the records, and the node never sees the purge |
| `unmerged/`, `corrupt-*` | Only an operator deleted them |

## The log

| Option | Result |
|---|---|
| Overwrite the purged entries in place | Not built. It needs an index by entity, and [rewrites blocks](torn-writes.md) that hold other records |
| A key for each entity, deleted by the purge | Not built. It adds a lookup and a cipher to every write, and the key store needs erasure too |
| Close the segment after a purge | Not built. A log replica does not decode its entries, and later ops on the entity bring text as well |
| **Close the segment at each checkpoint, if it holds entries** | One more file every 30 s on a node that takes writes, and none on an idle one |

A node does not do this while older segments are kept for an absent peer, or a long split would leave 2,880 small files a day.
Erasure from the log waits for that peer: without the entries it would need a snapshot, and two replicas that each need the other's cannot merge.

## The store

Rewriting after each checkpoint would keep a large node compacting, since a few purges a second reach every shard. A fixed period that a
large node can afford makes a small one wait for hours for milliseconds of work. So the pause is 20 times the duration of the last
rewrite, which is 5% of the time, and at most the 6 hours of the earlier sweep. Rewriting only the purged keys' tables was not built at first: under
steady purges that is every table, and it seemed to need a durable list of keys.

## Large shards

On a node with 8 shards, 40 purged items reach every shard, so they rewrote the whole store. With the viewers' lists, that is an estimated 135 GB for 9 GB of items.

The list of keys need not be durable: after a restart with unerased purges, the whole shard is rewritten as before. A keyspace of a shard above 256 MiB is now compacted only in the span of each
collection that has purges, or of each purged entity if the collection has over 1 GiB for each. In `TestPurgeInALargeShardRewritesOnlyItsTables`, whose tables are tiny, one purge keeps 96% of the
bytes in place, and 78% if its collection, a fifth of the data, is rewritten. It was not measured on a large node.

**The goal is only partly met.** Purged items no longer rewrite the lists, but 40 of them still rewrite the 9 GB of items, and now the 12 GB [image of the indexes](saved-indexes.md) as well.

| Option | Why it was not built |
|---|---|
| Each key's span, however many | Pebble moves a purge down one level at a time, and rewrites all that each table overlaps. With tables of 64 to 256 MiB, that is an estimated 1 GiB a key |
| Tables of 16 MiB | A table still overlaps ten of the next level, so 40 keys rewrite 6 GB |
| Rewriting one last-level table ourselves, with `IngestAndExcise` | An excise only hides the span in the upper levels, whose files may hold an edit of the entity |
| Erasing from the image in place | Its checksums form a tree, and the entity's postings are in many blocks. A node under load writes a new image every 12 minutes anyway, and an erasure that finds a newer one writes none |
