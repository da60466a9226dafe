# Small clock steps add up in a split, and a later write loses

## Found by

An independent tester of the core (a model).

## Symptom

In a split, all clocks stepped four times by 1.8 s. A write on the smaller side lost to one that the larger side had acknowledged 4.3 s earlier.

## Cause

Only a step of over 2 s was deferred. The side with a majority followed each smaller one, and the other side none.

## Fix

A small step is deferred if it would take the time over 2 s away from the last confirmed time of two machines.
The bound grows by 500 ppm of their silence, so that a cluster with two dead machines still follows its drifting clocks.

Another tester (a model) showed that the first version left nodes 1.5 s apart after a cut link or a router's restart, and that a region then refused writes.
A node now follows a peer in reach that has made the step, and a router waits for one. So a storage node that restarts, and has no time of the silent machines, makes its side follow.

## Cost

The cluster's time can be off by the deferred steps until the heal. The growth of the bound admits steps of 4 s in all after a split of 67 minutes.
By the code, a sum within the measurement error of the bound can be followed by one node, and then by its peers.

## Test

`TestSmallStepsDoNotAccumulateInASplit`, `TestSmallStepIsFollowedOnceAPeerHasFollowedIt`, `TestStartingRouterDefersASmallStepLikeItsPeers` and `TestDriftIsFollowedWithTwoSilentMachines`. `TestKnownIssueSmallStepsAccumulateInALongSplit` shows the open case.
