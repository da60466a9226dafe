# Growing query capacity: readers or more storage nodes

## Problem

Every query calls every storage node of its region, and the cost of a call barely depends on how many shards the node holds.
Spreading the shards over four times the machines therefore makes four times the calls. The target is 3.2 times the good answers
from 4 times the machines.

## Design

A reader copies one storage node, and routers rotate over the copies, so a query makes no more calls. Each copy applies every write.

Making readers members of the replication protocol would have added peers to every proof and to log retention. Instead a reader
pulls a memory buffer of what its source applies. It inherits the source's freshness proof only if it covers the source's version
vector, so a lost entry, a restart or a snapshot on the source costs a snapshot and never an answer. The reply to a write waits for
the readers, which keeps read-your-writes within a region.

## What was wrong at first

A reader kept serving after its source died, and correctly reported itself stale. `feeddb verify` showed that some answers were
then stale throughout the outage, although other regions were current; hedges are allowed to go to a stale replica. A reader now
stops serving after 2 s without a proof. The price is that a dead source takes its readers' capacity with it.

## Measurements

`scripts/measure-capacity.sh FEEDDB NODES READERS --items 500000 --duration 3s --warmup 1s --rate RATES` treats each core of a 32-core machine
as a machine with one router and one storage or reader node. The workload is the standard one, so writes grow with queries.

The three ways to use four machines a region, one run each, before the two changes below. One machine a region had 96% good answers at 10,000 queries/s.

| Storage nodes x copies | Good at 16,000 | Good at 25,000 | Cores at 25,000 |
| --- | --- | --- | --- |
| 4 x 1 | 96.95% | 95.90% | 10.6 |
| 2 x 2 | 98.95% | 99.76% | 10.1 |
| 1 x 4 | 100% | 100% | 9.7 |

Readers win. Their storage node was the busiest process, so it now answers a reader's pull at most every 4 ms, and a router takes the less
delayed of two random copies. The two changes were measured only together, in three alternating runs on another machine:

| | Before (662c1c3) | After |
| --- | --- | --- |
| 1 machine a region, good at 12,000 queries/s | 99.98, 95.24, 99.21% | 99.74, 99.87, 99.04% |
| 1 x 4, good at 38,000 | 99.07, 97.07, 99.27% | 98.62, 99.72, 99.65% |
| Most good answers/s, 1 machine | 14,580, 13,760, 13,790 | 13,700, 13,850, 14,180 |
| Most good answers/s, 1 x 4 | 45,810, 41,290, 45,010 | 41,110, 43,650, 49,040 |
| Ratio | 3.14, 3.00, 3.26 | 3.00, 3.15, 3.46 |
| 1 x 4, write p99 of region a at 26,000 | 120, 139, 114 ms | 79, 47, 47 ms |

The median ratio is 3.15, just below the target. The changes halve the write latency and do not raise the capacity, which was the
guess. What does not divide among the copies is the writes: at 38,000 queries/s each copy applies all 190,000 ops/s, against 60,000 on the single
machine. Dividing them means more storage nodes, which costs more in calls than it saves.
[Separate machines](multi-machine.md#capacity-on-separate-machines) gave the same order of the designs and a lower ratio.

## The source is the limit

The next guess was that a reader's apply had to become cheaper. A profile of both layouts near their capacity gave, in us for one query and its five ops:

| Part | 1 machine | 1 x 4 |
| --- | --- | --- |
| Routers | 71 | 70 |
| Queries on storage nodes and readers, about | 65 | 65 |
| Writes on the storage node, about | 50 | 40 |
| Applying on three readers | | 55 |

The totals allow a ratio of 3.2. But the source's machine also runs a quarter of the routing, and 58 us a query limits it to about the same ratio even if it serves no read.
It served a sixth of them. So a cheaper reader would gain nothing here, and these were not built:

| Option | Estimated gain, of a reader's 18.5 us | Cost |
| --- | --- | --- |
| Coalescing the increments of one pull | Under 2 us | A pull has only about 280 entries |
| Deduplicating only on the source | About 2 us | A restarted source may count the other copy of an op, so each restart needs snapshots |
| Keeping counters only in the index | 2 us, and part of the checkpoints | Edits and restarts read the stored counters |

Two changes to routing were made instead. Reads of the same 0.5 ms choose the same copies, so that they share socket writes (39b8530): routers used 28% of a core instead of 29%
at 42,000 queries/s, in one run each, which is noise. And routers take the best of three copies and prefer readers (8f872df). In three alternating runs of 2 s a rate on a noisy host:

| 1 x 4 | Before | After |
| --- | --- | --- |
| Good answers/s at 46,000 offered | Timed out; 38,610; 43,475 | 42,133; 45,225; 44,970 |
| Most good answers/s | Timed out; 45,603; 46,795 | 42,133; 46,431; 44,970 |

Readers and source are now about equally busy, but the peak did not move. Those runs have no valid figure for one machine, whose routers were given a higher priority by mistake.
Before 8f872df, one host gave 14,365 and 43,663, a ratio of 3.0. Near the peak, writers are slowed and their p99 is 0.5 to 4 s.

One storage node a region is the worst case, because it takes all of the region's writes. With routers on machines of their own,
[the second test on separate machines](multi-machine.md#capacity-again) gave 3.7 to 4.8.
