# Replication protocol

The problem: two fsynced logs behind each acknowledgement, writes on both sides of a split, and an exact list of stale
shards, for up to 768 storage nodes. [docs/internals/replication.md](../docs/internals/replication.md) describes the result. The choices
below were argued and then simulated; the rejected options were not built.

## Where the starting design changed

| Starting design | Now | Why |
|---|---|---|
| Probe each peer, with a request and a reply | Every message echoes the receiver's newest time | The same proof with no extra messages. The echo also orders a peer's incarnations, whose ids are random |
| One freshness target for each peer | A queue of ten | With one, a replica that is steadily L behind shows a lag of up to 2L, and is named stale at 2.5 s |
| A sealed pair leaves the map | Coverage of all other pairs restarts too | Otherwise coverage from before the seal proves a false "current" (see [simulation.md](simulation.md)) |
| A seal is durable | It is as durable as the member's copy of the map | If both members of a removed pair return from older disks, cut off together, nothing can tell them. They [hand off](handoff.md) what they acknowledge |
| Reclaim below every full replica's `reject_before` | Below every member's, after two rounds of catching up with all | An origin pushes before its own fsync, so after a crash a log replica may hold the only copy of an old op |
| A peer ships a schema before the entries that need it | The receiver holds any message from a newer catalog or map, and fetches that | One rule also fences seals and new pairs |
| Coalesce closed segments during a split | Plain entries, grouped by stream | One kind of log and one apply path. This misses the merge target, as the starting design predicted (see [merge-transfer.md](merge-transfer.md)) |

## Options rejected

- **Apply before the fsync.** It overlaps the two, but a checkpoint or snapshot could then hold entries that no log has.
- **Acknowledge on a position learned through a third replica.** The report may come from a disk that has since been
  rolled back and has already synchronized without the entry. Only a partner's direct report counts.
- **Let a log replica compute its watermark from all full replicas.** It could pass its own region's full replica, which
  after a restart inside a split would wait for entries that no reachable node holds. The partner sends the watermark.
- **Cap the log and send a snapshot to a node that was away too long.** Counters make snapshots unmergeable. Two replicas
  that have each truncated entries which the other lacks could never agree. The log grows until the node returns or is replaced.
- **Ignore a timestamp that is far ahead.** That freezes the register it wrote. Instead a wrong clock is outvoted
  before it stamps anything, and every timestamp that does get logged is observed.

## Known costs

A tick visits every replica of the node, idle or not, and a heartbeat has one status for each shared shard. Neither grows
with the cluster. On an idle local cluster with 170 replicas a node, the tick was 1 of 25 profile samples in 30 s; system
calls and wakeups were most of the rest. Heartbeats then went from 300 to 500 ms.
