# Every feed of a region calls a node that has just returned

## Found by

Logging the calls of each incomplete answer in `pause-node`, with 32 nodes a region at 28,000 queries/s. Nearly all lacked the shards of the returned node, and had called it although they were feeds.

## Cause

While a top tier changes its source for some shards, every feed needs a call for them. That is 9,000 unbatched calls a second to one node, and about three times the work for a router.

- The returned node loaded its part in steps of 8 KiB, with pauses that are meant for a time when all nodes load.
- A resumed node first refuses the calls that have expired in its sockets. Those replies have no coverage, so it counted as current, became the source, turned out to be stale, and became the source again 0.6 s later.
- The next subscription waited for a tick after the previous one had removed its entities.

## Fix

A subscription that replaces a source says so, and its node loads the general rules in steps of 256 KiB without pauses. An unreachable node counts as current only once it has reported that. The next subscription starts at once.

## Test

`TestNodeThatReplacesASourceLoadsWithoutPauses` and `TestTopTierWaitsForTheCoverageOfAResumedNode`.
