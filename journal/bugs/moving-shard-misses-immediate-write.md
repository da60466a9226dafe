# A query misses an immediate write while its shard moves

## Found by

Removing the simulation's exemption for moves.

## Cause

Routers learn of a new shard map at different times, and each fenced only the replica and the viewer copy that it reads itself. There were two further gaps:

- A replica that was created after a fence had passed its node could inherit a partner's proof from before the write.
- A node that loses its last full replica is no longer read for its viewer copy, and so was not fenced. Routers with the old map still read it.

## Fix

A write fences every joining, retired and former replica of its region, after it has the shard map of its origin. A new replica needs a proof from after its creation.
[reading-own-writes.md](../reading-own-writes.md#moves) has the options.

## Test

`TestRoutedSeeds` and `TestViewerCopySeeds` check every node of the region, and catch three planted bugs of these rules.
