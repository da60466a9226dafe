# A node that had been isolated served reads without an immediate write

## Symptom

A storage node was cut off from all others for 0.9 to 5 s. Reads that it answered just after the heal lacked `immediate` writes that its region had acknowledged meanwhile, and named no shard.
The [check of the promises](../promises-0.4.0.md) saw it in 6 of about 180,000 answers, with `feeddb local partition NODE` and with `--flap 900ms`.

## Cause

A router ends a [fence](../../docs/internals/replication.md#fences) once the node has been silent for 850 ms, to its partners too. That is safe for a paused node, whose lease expires.
An isolated node looks the same to the router, but it kept ticking, so it renewed its lease and stayed current for 5 s. Reads then reached it before the entries that it had missed.
The simulation exempted every node whose link to the router had lost a packet.

## Fix

The lease counts from the last message of a partner, and no longer from the last tick. The message must echo a time of the last 1.25 s, so a node that can only receive
is stale before its partners stop pushing entries to it. A node with a single partner is exempt, because no write is acknowledged without it.

The other option was for each router to distrust a node after a silence. Every path of a read, the top tier and the readers would have needed that rule, and a router that starts during the silence would not know of it.

A node that hears no partner is now stale after 750 ms instead of 5 s, and for about 1 s after the heal. Its shards are then read from another region.
An idle node has 250 ms to spare between a heartbeat and the end of its lease. With one of its two partners dead and 5% of the packets lost, 20 of 934 answers named its shards stale, and none before.
With either fault alone, or with two nodes a region, none did.

## Test

`TestIsolatedNodeIsStaleAfterItsLease` and `TestNodeThatCannotSendIsStaleBeforeItIsUnreachable` failed without the fix. The simulation now checks isolated nodes, and catches the old lease as a planted bug.
