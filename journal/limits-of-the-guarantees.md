# Which limits of the guarantees are unavoidable

Each caveat in [guarantees](../docs/guarantees.md) and [replication](../docs/internals/replication.md), except those on the order of delayed or resent writes,
was checked for a cause that could be removed. "Unavoidable" assumes what the product promises: a cut-off region restarts and takes writes
by itself, a silent node cannot be told from a cut-off one, and a node cannot tell that its disk is an old copy. These are arguments, not formal proofs.

## Removed

| Caveat | Change |
|---|---|
| A rebuild or a replacement could end staleness by giving up writes | [Only `--force` does](accepted-loss.md) |
| One voter down and another restarted stops schema changes and rebuilds | [Six voters, and recovery from three](voter-fencing.md#recovery-beside-a-dead-voter) |
| A suspended machine calls its shards current for 5 s | Proofs age on the boot clock |
| A removed replica that cannot hand off keeps its node from truncating the log | Its entries are logged again once they alone keep old segments. A file of their own would have needed a second recovery path |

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
| If most clocks are wrong together, so are timestamps | A monotonic clock shows the jump, but not whether it is a fault or a correction. So [only irreversible steps ignore it](bugs/jump-of-most-clocks-is-permanent.md) |
| A hypervisor that stops every clock hides a pause | Only a round trip for each query could notice, and a local answer exists to avoid that |
| A failed fsync stops the node | The kernel may have dropped the pages, so a second fsync proves nothing. The log must be read again, as a start does |

## Required by the design's promises

**Only one disk may be lost at a time.** A write is acknowledged once two logs have it. In a split between regions with two machines each, no third disk
is reachable, so losing those two loses the write. Waiting for a third contradicts that both sides keep writing.

**A full replica's restart beside a dead full replica makes shards stale.** A is silent, B restarts, and C runs. Compare two histories:

1. A is dead, and B was down.
2. A and B ran cut off from everyone else, and acknowledged a write. Then A died, and B restarted on its earlier disk.

All survivors have the same state in both, so calling the shard current is false in the second. Only a rule that forbids the second history avoids that, and such
a rule makes two full replicas that reach each other refuse a write. That contradicts acknowledgement by a pair, and with one machine in each region it stops
the writes of the larger side of a split. The rule would be that a restarted replica tells the third before it confirms again.

**A cut-off region refuses writes to a shard whose full replica is down.** It then has no copy of the shard's state, and another would be a fourth replica.
A node without the state cannot apply the limits on an entity's size, which must hold at admission, and cannot resolve a counter's `set`. With two machines there
is also no second log. Increments need no state, so for larger regions this is part of the first open caveat below.

**Reads are not monotonic.** A client reads a write of 10 ms ago from replica A, which then dies. Its next query reaches B, which is 100 ms from any other copy.
Within 50 ms, B can answer without the write, or leave the shard out. The shard is neither absent nor 5 s behind, so it must not be named, and after the loss of a region
the feed would be blank. A could instead hide writes until every replica has them, but then one dead node makes its shards stale.

**Peers keep their logs while a member is away.** The member may have logged a copy of any increment that was sent meanwhile, and each must count once.
So the merge must find the intersection of two sets of identities, and subtract its amounts. Sums for each origin do not determine that, and no summary smaller than
the identities does. Space that grows with each increment therefore follows from exact counters. Only its constant is a choice.

**A reader that falls 64 MiB behind copies its shards again.** Every queue is bounded, and a reader may be away for any time. So beyond some bound it needs a copy.
Serving it from the log would move that bound to one or two checkpoint intervals, or else let an optional node fill its source's disk. No answer depends on it.

## Avoidable, and not done

No promise requires these two.

| Caveat | What it would take |
|---|---|
| A cut-off region of three or more machines refuses writes while a shard's log replica is down, and increments while its full replica is | A second log replica, and log replicas that originate increments. Each added pair is another restart that makes a shard stale beside a dead partner |
| Each process that writes adds about 10 bytes to a shard's version vector for good | An agreement that a stream has ended, and another way to recognize its entries on an old disk, such as their timestamps |

## Independent review

A reviewer (a model) tried to refute each argument, by reading. Those above stand, with one exception that has not been built.

A restart beside a dead partner, and the fencing of a restarted voter, assume that a process leaves only its disk. Without a reboot it can leave a record in shared memory,
updated after each fsync, which proves that the disk was not rolled back. That needs a new assumption: the node has not run on another machine in between. After a reboot, or in a new container, the argument stands.
