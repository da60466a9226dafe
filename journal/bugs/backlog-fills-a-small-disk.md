# A node stopped when its backlog did not fit on its disk

## Found by

The developers, who listed it as a known issue without a test.

## Symptom

A node that returned after an outage, or replaced another on a smaller disk, exited with a failed write of its log, although its data would have fitted.

## Cause

Peers keep their logs for as long as a replica is away. The replica logged all of that as fast as it arrived, and truncated its log only after a checkpoint, every 30 s.

## Fix

A node takes only those runs of a fetch that fit twice, for the log and for the checkpoint, beside half of the disk's reserve and the entries that no checkpoint covers.
If none fits, it takes a checkpoint at once and fetches again after 500 ms.

Two other designs were rejected without being built:

- Applying `disk-limit-mib` too. After a split, two nodes at their limits would each keep their log for the other and fetch nothing.
- Installing a snapshot instead. It needs twice the shard's size, and takes the shard out of service.

## Cost

One `statfs` for each fetch, and the dropped replies. If a third replica is away, the log cannot be truncated: the node then keeps running with stale shards until that replica returns or is removed.

## What remains

On a real file system of 200 MiB, with 1,000 entities of 5 KB that were each overwritten 100 times, a node caught up in 6 s if the ops had no `op_id`.
With op ids, which the clients always send, the overwritten values are kept, and each peer's store had 500 MB. The node kept running, but filled its disk, and was not ready after 120 s.

## Test

`TestNodeCatchesUpWithLogsThatExceedItsDisk` gives a node 48 MiB for a backlog of 96 MiB. Its files reached 66 MiB before the fix, where the test stopped. The disk is a mock that counts the sizes of files.
