# A cut-off region refuses writes while a log replica is down

## Found by

The developers, who documented it as a limit.

## Symptom

A shard takes no writes, although two or more machines of the region run.

## Cause

A write needs two logs, and a shard has exactly two in a region.

## Fix

Open. [The limits of the guarantees](../limits-of-the-guarantees.md#avoidable-and-not-done) says what a third would cost.

A cut-off region cannot change the shard map, so any further pair must exist before the split. The commit "Try a second log replica in each region" built that for one shard in the simulation, without its placement:

| | One log replica | Two |
|---|---|---|
| A write in a split, while the first log replica is down | Refused | Acknowledged |
| Simulated events (messages, timers, disk completions) for 1,000 writes without a fault, four seeds | 16,700 to 34,400 | 25,700 to 52,300 |
| The full replica is dead, and the third machine restarts | Current | Stale in all regions until the dead node returns |

The dead node also holds full replicas, whose shards refuse increments in the cut-off region either way. So a second log replica halves the outage and does not end it.
It was removed, because that gain is paid for in every healthy cluster, and with a new outage that needs no split.

## Cost

None so far.

## Test

`TestKnownIssueCutOffRegionNeedsItsLogReplica`.
