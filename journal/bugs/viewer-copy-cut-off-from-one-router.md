# A viewer copy that one router cannot reach serves without its write

Open.

## Found by

Reading the rule that ends a fence at a silent node, and then checking a history of real processes.

## Symptom

On a local cluster with two routers in each region, run `partition a-router-0 --peer a-storage-2` and `kill a-storage-1`. Write viewers of the killed node with `immediate`, and query each at once, on either router.
In 8 s, 13 of the cluster's 14,440 answers lacked such a write and were not degraded. Those with `explain` came from the copy through `a-router-1`.
With the cut link alone, none of 5,800 did.

## Cause

A router takes 850 ms of silence as proof that the copy's lease has ended. That holds for a paused node and for one that is cut off from all others.
But the lease comes from the full replicas, so a copy that has lost only this router keeps it, and serves the other routers. It gets the write with its next pull.

## What a fix needs

A path to the copy that avoids the cut link. The router could pass the fence through the write's origin, and end it by silence only if the origin cannot reach the copy either.
That is a new message, and it would add a wait to each such write while the copy's node is paused. It was not built.
