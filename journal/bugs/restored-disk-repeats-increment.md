# A disk that returns after the retry window repeats an increment

## Found by

An independent tester (a model).

## Symptom

A cut-off node logs an op that no peer receives, and the client resends it elsewhere. The node runs on an empty directory for longer than the retry window, and then on its original one.
Every replica then counts the increment twice, and a set element that was removed meanwhile returns.

## Cause

The promises of the process on the empty directory let its peers reclaim the op's identity and the tombstone. They then fetch the old entry from a member, and only handoffs check an entry's age.

## Fix

No horizon exceeds a member's promise, so a recovered promise below a peer's horizon proves that the disk is not the node's latest. Messages now carry both values, and peers ignore such a replica until a member has all entries that it recovered.
That holds at once for an ordinary backup. Otherwise the replica hands off, which merges what is safe and writes the rest to `unmerged/`, and is created again.

The first version lost its evidence if the node logged a newer promise and restarted again. A node now logs no newer promise until a member has the entries of all its replicas.

A second tester (a model) started the log replica 4 s after the diverged node, in a split. It had forgotten the horizon and fetched the entry. A log replica now logs each new horizon.

A log replica on an empty disk knew no horizon either. In a split it copied the entry, which counted as verification. It is now unverified with its partner, and both hand off at the heal.
That alone sent the writes that the two had acknowledged in a long split to `unmerged/`. So a handoff of a diverged replica admits every entry stamped a retry window or more after the horizon.

Rejected designs:

- Skipping old entries in a fetch. Replicas with different horizons would skip different ones, and the sender has applied them.
- Comparing with the peers' promises. Those also advance while a node is merely down, and its entries may then be acknowledged.
- Discarding every outdated disk. A node on a backup could not serve in a split.

## Cost

One byte in each message, and about six in each status. A log replica logs about 13 bytes for each horizon. A diverged replica copies its shard again, and does not serve in a split.
If all nodes restart and one stays down, the members of its shards delay the reclamation of their other shards too.

A member that knows no horizon still takes the entries: one of 0.1.0 or 0.2.0, or one that reaches no other full replica and is on an old disk, or has restarted again on a new one.

## Test

`TestDivergedDiskRepeatsNoIncrement`, `TestEmptyLogReplicaRelaysNoDivergedEntry`, `TestRestartBesideAnEmptyLogReplicaCausesNoHandoff` and `TestBackupBehindTheHorizonTakesWritesInASplit`.
`TestKnownIssueLogReplicaOnAnOldDiskTakesADivergedEntry` shows the open case.
