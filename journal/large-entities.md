# Ops on large entities

**Problem.** An entity with a 1 MB `text`, then a batch of 10,000 ops that `set` a number on it: 52 CPU seconds and 1.3 GiB on every replica of 0.1.0,
and again at each replay. Each op paid for the whole entity four times: the store hashed it, the store buffered a copy, the index copied its record, and each
rank profile analyzed its text. `initial`, an increment of a saturated counter, and `delete` with `restore` did the same.

| Option | Why not, or result |
|---|---|
| Combine a batch's ops on one entity | Not built. It does nothing for one op a batch, or for one op each on many large entities |
| Charge ops by entity size at admission | Not built. A merge and a replay still pay, and it refuses a valid batch |
| Store each field under its own key | Not built. It changes the disk format, and every small entity pays for more keys |
| An outline in memory, shared blobs, and terms extracted by the flush | Chosen. No format changes |

An entity over 4 KiB keeps its stamps, sums and short values in memory, with a 64-byte stub for each long value. An op merges into that outline and goes
to the write buffer as an operand. Index records point to the long values. A memtable entry of a large entity has no terms, and the flush analyzes only entries that are
still current. Such a memtable is sealed at 4,096 entries or twice a second, so an entity that changes all the time is still indexed again in the background, at that rate.

Until that flush a text search would have to analyze the entity, so each text blob has a Bloom filter of its terms.

CPU seconds and peak resident memory of one storage node, 3 nodes and 3 routers on a busy 2-core machine, with a memory limit of 1,400 MiB:

| Input | CPU | Peak |
|---|---|---|
| 10,000 `set` ops on the 1 MB entity | 0.16 s | 76 MiB |
| 10,000 ops that delete and restore it | 0.12 s | 86 MiB |
| The same two with 16 rank profiles | 0.66 s; 0.58 s | 163 MiB |
| One op that adds 2.7 million elements to 27 sets | 1.8 s | 773 MiB |

**Still proportional to the entity.** An op that both sides of a split have logged can lower a stamp, which no merge operand expresses. If that op
wrote a current value, its second copy rewrites the entity once.

## Sets

Reading a set of 2 million elements took 1.2 GiB, because every buffered element was decoded into a structure three times its stored size, in a growing slice.
Elements are now encoded in sorted runs. Merging those in pairs still allocated 528 MiB in all for the read, and one pass over a heap of cursors stays under 400 MiB.

A set's size is unknown when it is written. Reading it at admission would cost an add as much as a query, so the origin measures, in the background,
the sets of about one op in 512 KiB. The limit is therefore late: back-to-back ops of 10 MB reached 90 MB before the limit of 64 MiB refused one.

## Feeds beside a large request

On an idle 2-core machine, one op of 2.7 million elements still made 10 feeds late and 2 blank. So did large texts, sets and answers. The causes were found in CPU profiles and by reading each path:

| Cause | Change |
|---|---|
| The router, the admission and the store each decoded that op into 130 MB of structures with pointers. Growing them took 0.5 s of copies that the runtime cannot preempt | The op stays encoded. The router holds one set at a time, and the store 32 KiB |
| The shard's mutex was held for a whole op, including the analysis of its texts. A feed needs it unless its viewer is cached | Its holder lets in readers of other entities between steps. Readers of the same entity wait, so the op stays atomic |
| A large reply was copied under its connection's mutex, and later replies waited for its transfer | It is replaced with a ticket, and fetched on another connection |
| An entity read held the turn of long searches while it merged sets and copied its reply | Entity reads have their own scheduler, and a large reply is encoded outside any turn |
| Copies of 16 to 31 MB in one `append` | They proceed in steps of 64 KiB, and yield |

The machine was too busy to time feeds. So each feed had a long deadline, and the table gives the most CPU time that a node used while one was in progress. One run each:

| Request | Before: router; storage node | After |
|---|---|---|
| One op of 2.7 million elements | 141 ms; not measured, since the op was refused as late | 8 ms; 18 ms |
| One op of fifteen 1 MB texts | 15 ms; 133 ms | 2 ms; 11 ms |
| Reading that entity | 19 ms; 194 ms | 5 ms; 16 ms |
| An answer of 31 MB | 20 ms; 1 ms | 5 ms; 7 ms |
| Reading a set of 2 million elements | 52 ms; 474 ms, with only the fourth cause left | 5 ms; 23 ms |
| A query whose viewer has that set | 62 ms; 57 ms, while its lists were still cached under the shard's mutex | 5 ms; 10 ms |

Preparing an op's whole effect before taking the mutex was rejected, because overwritten values and duplicates depend on the state. Sending a large reply in
fragments was rejected, because it needs its own flow control to keep 32 nodes from each sending 31 MB at once. Choosing the connection by the deadline misses a large answer with the default one.

### A set of 2 million elements

On an idle machine, reading that set still made one or two feeds blank, during 80 to 90 ms of a storage node's CPU. CPU samples by time
showed that the longest delay, 76 ms, came from the checkpoint that saves the new set during the read.

| Cause | CPU without a yield | Change |
|---|---|---|
| The checkpoint merged the runs of the hashed set, each pair in one step | Most of the 76 ms | That merge yields |
| Interleaved elements do not share stamps, so a merged set outgrew its buffer and `append` copied it. So did the JSON text and an export page | 35 ms; 10 ms; 5 ms | They grow in steps |
| `make` cleared large buffers, with a fault for each released page | 13 ms | Buffers from 1 MiB are not cleared |
| One system call read or wrote the set's whole block | 24 ms | Steps of 1 MiB |

On a busy machine, three runs afterwards gave 24, 51 and 87 ms, with no blank feed, and two runs before gave 19 and 47 ms, so they show no gain in the maximum.
**One cause remains.** Pebble's table writer copies the set's record twice, and neither copy can be preempted. The first took 34 ms of those 51, and the 87 ms were not sampled.
Removing it requires storing a large set in several records, which changes the disk format.
