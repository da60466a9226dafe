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

`scripts/measure-capacity.sh` pins each storage or reader node to one core of a 32-core machine. One run, 500,000 items, 4 s a rate.

| Offered queries/s | 8,000 | 16,000 | 20,000 | 24,000 | 28,000 | 40,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Good answers, 4 storage nodes a region | 99.97% | 99.68% | 99.84% | 98.41% | 91.28% | 80.85% |

A step at 12,000 had only 92.45%, so the run was noisy. The runs with 1 node, and with 1 node and 3 readers, did not finish within
their time limit. The comparison, and the target, are not measured.
