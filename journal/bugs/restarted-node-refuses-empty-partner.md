# In a split, a restarted node refuses its partner on an empty disk

## Found by

An independent tester (a model).

## Symptom

A region of two machines is cut off. One loses its disk and the other restarts. The region refuses writes until the heal or `trust-disk`.

## Cause

One machine with data and one without do not confirm a [cluster id](foreign-data-directory.md).

## Fix

Open. Both nodes have the same inputs as the first two of a new cluster, of which one starts on an old directory. Adopting the id would spread the old data there.
A provisional adoption would acknowledge writes that are erased once the other machines outvote the two, so it was not built. The node now logs the remedy in this case too.
An id in the configuration would not separate the two either: a new cluster can be started from the same configuration on emptied directories.

That was tried: one machine confirmed its id beside one empty machine if its directory had the configuration's deployment id.
The partner then got the State, but so did the empty nodes of a new cluster with one old directory. The change was dropped, because wrong data is worse than refused writes.

## Cost

None.

## Test

`TestKnownIssueRestartedNodeRefusesItsOnlyReachablePeerOnAnEmptyDisk`.
`TestNewClusterRefusesAnOldDirectoryThatStartsWithOneEmptyNode` gives the first two nodes the same inputs, and needs the opposite result.
