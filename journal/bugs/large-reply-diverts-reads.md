# A large reply sends later reads to another region

## Found by

`TestConformance`, once. Just after its steps with answers of many megabytes, a complete page lacked the two fresh items of one node. No release has this bug.

## Cause

A router moves reads away from a node whose calls are delayed. The time to transfer a large reply counted as such a delay, so a healthy node lost its reads for about a second.
A read from another region can miss an `immediate` write.

The failure of the test was not reproduced. With real processes, no delay between regions and three answers of 14 MB before each write, 35 of 80 following queries left the region and 14 missed the write.

## Fix

A reply may take 50 ns for each byte beyond 64 KiB. In the same experiment, none of 80 queries left the region.

## Test

`TestLargeRepliesDoNotMoveReadsToAnotherRegion`.
