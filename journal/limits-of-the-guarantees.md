# Which limits of the guarantees are unavoidable

Each caveat in [guarantees](../docs/guarantees.md) and [replication](../docs/replication.md), except those on the order of delayed or resent writes,
was checked for a cause that could be removed. "Unavoidable" assumes what the product promises: a cut-off region restarts and takes writes
by itself, a silent node cannot be told from a cut-off one, and a node cannot tell that its disk is an old copy. These are arguments, not formal proofs.

## Removed

| Caveat | Change |
|---|---|
| A rebuild or a replacement could end staleness by giving up writes | [Only `--force` does](accepted-loss.md) |
| One voter down and another restarted stops schema changes and rebuilds | [Six voters, and recovery from three](voter-fencing.md#recovery-beside-a-dead-voter) |
| A suspended machine calls its shards current for 5 s | Proofs age on the boot clock |

On a busy two-core machine, reading the boot clock took 830 to 1,050 ns, and Go's monotonic clock 88 to 99 ns. A suspension also moves the wall clock
against the monotonic one, so the boot clock is read only after such a change: 179 to 189 ns. The wall clock alone would make a clock jump stale.
The test supplies the clocks' values. No real machine was suspended.

## Unavoidable

| Caveat | Why |
|---|---|
| A write in a split exists in one region | No message leaves the region |
| A cut-off region with one machine refuses writes | An acknowledgement would not survive that machine's disk |
| Both sides of a split are stale, even if nobody writes | A side receives the same messages, none, whether or not the other writes |
| A log replica's restart beside its dead full replica, or the reverse, makes shards stale | While it was silent, the two may have run cut off and acknowledged a write, and its disk may then have been rolled back. Every survivor's state is the same in both histories |
| A removed pair on an old disk can acknowledge writes, which make nothing stale before their handoff | The pair cannot tell that from a restart in a split. The others cannot tell it from dead nodes, and would have to stay stale for ever |
| After a drain, such a node's old increments go to a file | Telling them from duplicates needs every identity, without a time limit. Not draining the node chooses exactly that |
| `--force` can lose writes | Their last copy is on the disk that it gives up |
| An op or a schema change can end as unknown | A lost request and a lost response look the same |
| A paused router answers late | It executes nothing. Only the client can ask another |
| The merge takes over 30 s after a long enough split | The backlog has no bound, and bandwidth has one |
| Identities are kept while a member is away | It may hold another copy of any op that was sent meanwhile |
| With three voters, one down and one restarted stops schema changes | The two may have committed a change that the third never saw |
| With one voter down, a restart of all others does too | A quorum of them may have been rolled back together. Assuming that at most one was would avoid it, at the risk of a fork |
| A new or empty replica is missing until it has a proof, so a new cluster needs its nodes to start | An empty disk does not show whether the cluster is new |
| If most clocks are wrong together, so are timestamps | There is no other source of time |
| A hypervisor that stops every clock hides a pause | Only a round trip for each query could notice, and a local answer exists to avoid that |
| A failed fsync stops the node | The kernel may have dropped the pages, so a second fsync proves nothing. The log must be read again, as a start does |

## Avoidable, and not done

| Caveat | What it would take |
|---|---|
| A full replica's restart beside a dead full replica makes shards stale | The third could testify that their pair acknowledged nothing more, if a restarted replica had to tell it before confirming again. While it is unreachable, writes would be acknowledged in one region only, or refused where there is no log replica |
| Only one disk may be lost at a time | A third copy before each acknowledgement: the farther region's round trip, and three machines in a cut-off region |
| A cut-off region refuses writes while a shard's log replica is down | A second log replica, in regions of three machines or more. Each added pair is another way to be stale |
| The same while its full replica is down | A second full replica in each region, at twice the memory, or log replicas that originate writes without the shard's state |
| Reads are not monotonic | Clients would carry a version vector for each shard, and a replica behind it would count as missing. Monotonic and complete answers together are impossible once the replica that was ahead is unreachable |
| Peers keep their logs while a member is away, until a rebuild | Counters kept for each origin, so that snapshots can be merged |
| A removed replica that cannot hand off keeps its node from truncating the log | Copying its entries out of the shared log |
| Each process that writes adds a position to the version vector for good | An agreement that a stream has ended, which must also hold against old disks |
| A reader that falls 64 MiB behind copies its shards again | Serving it from the log on disk |
