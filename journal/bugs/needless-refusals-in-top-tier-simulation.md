# A router refuses a query without need, or names healthy shards missing

## Found by

The top tier's simulation.

## Symptom

Seeds 370, 463 and 718 refuse a query. Seed 341 names healthy shards missing.

## Cause

The timeouts of a node that had stopped counted as queue delay for its first 100 ms of silence. At light load they were most of the samples, so the estimate rose to 60 ms and the limit fell to 6 reads.

In seed 341, a viewer lookup in another region takes 22 of 48 ms, and the second round is not answered in the rest.

## Fix

A timeout counts only if its node has answered some call or probe since.

Seed 341 is open, without an attempt.

Seed 718 does not replay exactly, because `entity.Store` seeds its hash of ids at random. Of 12 runs, 3 differed; with a fixed hash, none of 30 did. Sorting the top tier's sweep did not help. The hash stays random, so that chosen ids cannot collide.

## Cost

A queue so long that no reply arrives within a deadline is not measured until one does.

## Test

`TestTimeoutsCountAsQueueDelayOnlyIfTheNodeReplies`, `TestSeedsWithAStoppedNodeRefuseNoQuery` and `TestKnownIssueSeedsViolateAvailability`.
