# A few queries with a similarity made a small node refuse writes

## Found by

An independent tester (a model), while comparing varied queries with brute force under a memory limit of 400 MiB. No release had this bug.

## Symptom

A node with 56 MB of items and indexes answered `memory_full` at about 100 queries a second. Its heads took 112 MB. Before heads with vectors started long, they took 26 MB.

## Cause

Such a head starts at 16,000 entries and is kept for 160 s, so 17 rare kinds of query reach the limit of a rank profile's heads. That limit ignored the node's memory, and while it was reached, no frequent feed's head could grow.
It could also be exceeded: the length was granted at a definition's first search, and the next maintenance forgot it unless the head had been built.

## Fix

The length is granted at the first build, and heads that are prepared or being built count. A full cache drops idle heads with vectors after 10 s, like the others. Below 2 GiB the limit follows the node's memory.

In one run each, the same load then left 25 MB of heads, and the node used 226 MB instead of 316.

## Test

`TestHeadsWithVectorsStartLongOnlyWithinTheLimit` and `TestIdleHeadsWithVectorsAreKeptOnlyWhileOthersCanGrow`.
