# A viewer copy took the memory of a node that was loading

## Found by

Reading when the copy checks for room, and then restarting a full node.

## Symptom

Nodes with a memory limit of 300 MiB were filled with viewers until they had deleted their copies and refused data.
After a restart, one copied its viewers again while it loaded its own, and reached 500 and 526 MiB of resident memory, mapped files included.
Without any copy it reached 420 and 425 MiB. Under a hard limit each start could be killed, and the next would load the partial copy too.

## Cause

The check for room needs the node's measurements, and passed as long as there were none.

## Fix

The copy opens once the node has loaded its own shards. Until then it ends each fence at once, as it does after giving way. The same restarts reached 377 and 386 MiB.

## Cost

After a restart the copy serves later, by the time that it takes to load. A node that needs over 2 minutes to load may have to copy its viewers again.

## Test

`TestViewerCopyOpensAfterItsNodeHasLoaded`.
