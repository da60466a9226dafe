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

Rejected designs:

- Skipping old entries in a fetch. Replicas with different horizons would skip different ones, and the sender has applied them.
- Comparing with the peers' promises. Those also advance while a node is merely down, and its entries may then be acknowledged.
- Discarding every outdated disk. A node on a backup could not serve in a split.

## Cost

One byte in each message, and about six in each status. A diverged replica copies its shard again, and does not serve in a split.

A member that knows no horizon still takes the entries: one of 0.1.0 or 0.2.0, or one that has lost the horizon and reaches no other full replica. So do all members if the node restarts once more, with a newer promise, before it has heard of the horizon.

## Test

`TestDivergedDiskRepeatsNoIncrement` and `TestBackupBehindTheHorizonTakesWritesInASplit`. `TestKnownIssueDivergedDiskRepeatsIncrementAfterTwoRestartsInASplit` shows a case that stays open.
