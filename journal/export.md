# Exporting a collection

**Problem.** Data could leave only through queries, which return no sets, and whose `page_after` skips items while scores move.
An export has to list each lasting entity once, under writes, moves and failures, without delaying feeds.

## Where a page continues

| Option | Outcome |
|---|---|
| Scan the index's slots | Reads no disk, but slots differ between replicas and are reused. A failover would have to repeat a shard whose lines are already sent |
| Pin a snapshot of each shard, as a backup does | Forces a checkpoint for each shard, holds files for a slow client, delays erasure, and has the same failover problem |
| Continue after the last key (chosen) | All replicas order keys alike, so the position is the whole state. Keys come from Pebble and the write buffers, and values from the index |

The write buffer is a hash table. A page copies its slots under the shard's mutex, and selects the next keys outside it.

## Large entities

The sets of one entity can be 64 MiB, and six times that as JSON, which exceeds a transport message. Several lines for one entity would
break "appears once" for every reader but our importer. So a page may end within a set, and the importer divides a long line into ops.
Each such page reads the set again, so those pages are eight times as large.
On a saturated machine, a page of a set of 3 million elements outlasted the clients' usual 15 s, and the export failed. A page now gets 2 minutes.

## What import could not read back

| Case | Was | Now |
|---|---|---|
| A field named `id`, `ID` or `_id` | The entity's id went into the field, or the row was refused | The key `@id` |
| A visible entity whose values were all cleared | Refused, or imported invisible | The key `@visible`. Writing `null` for each absent register would not cover a collection of sets, and would multiply the size of sparse ones |
| Output that ends early | Looked complete | The key `@error`, and `--output` renames at the end |

## Stale shards

With one region dead every shard is stale, and that is when an operator most needs the data. So the command writes it, and exits with 3 as a query does.
A stream has no status left to say so, so plain HTTP refuses unless asked.

## Cost

400,000 items of nine columns, 12 shards, three runs on two cores that other work kept saturated. The figures include the idle CPU of six nodes.

| Process | CPU, s | Items/s per core |
|---|---|---|
| Storage nodes and routers | 2.0, 1.8, 2.2 | 180,000 to 220,000 |
| `feeddb export` | 0.39, 0.39, 0.41 | 1 million |

Two slowed exports of 40,000 items each listed every item once, while their node was replaced, 5,000 items were added, and the new node was paused.

The effect on feeds is not established. On that machine, three alternating runs had 0, 41 and 0 late feeds without an export, and 18, 0 and 11 with one.
