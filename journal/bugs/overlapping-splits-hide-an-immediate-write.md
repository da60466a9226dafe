# Overlapping splits hide an immediate write

Not fixed. Seven of the first 6,000 seeds of `TestViewerCopySeeds` fail at `3e287f38`: 701, 1362, 2599, 3353, 3493, 5242 and 5637. A node or its viewer copy serves a shard as current without an `immediate` write that its region has acknowledged.

## Probable cause

The four seeds that were read all have three or more overlapping splits that separate single nodes. The violation follows the last of them by 2 to 260 ms.
Presumably the node was first cut off from the router and from the partners that the router reaches, but still heard another partner. So it kept its lease while the router counted its silence, as in [the remaining case](../reading-own-writes.md#what-remains).

The simulation exempts a node in that position, but not once it is isolated from all. The last split isolates it, and its lease then lasts for up to 750 ms more.
These seeds pass just before `229e6026`, which added that check and changed the lease. The check was left as it is.

## Test

`TestKnownIssueOverlappingSplitsHideAnImmediateWrite`.
