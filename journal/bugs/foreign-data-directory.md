# One node on another cluster's data directory corrupted the whole cluster

## Found by

An independent tester (a model). A design review by another model added the case of a foreign `store/` or `reader/`.

## Symptom

A storage node started on a directory of another cluster, and the sum of a counter went from 100 to 51,100 on every replica. A router on such a directory replaced the schema everywhere, which dropped a collection.

## Cause

No file and no connection identified its cluster, apart from a name that comes from the configuration. Nodes and stores adopted any catalog with a higher version.

## Fix

The cluster id is a hash of the catalog's secret, which the directories of 0.1.0 and 0.2.0 already hold. It is checked among the parts of a data directory, in each handshake, and wherever a state or a
store's header is adopted. Each part of a directory also records its node. A starting node surveys its peers' ids, and exits if it is outvoted. docs/formats/meta.md has the rules.

A second tester (a model) broke the first version in three ways:

- A voter on the directory of a cluster that never had a collection counted as empty, and its longer Raft log replaced the others'. The handshake now also compares the versions of the states (`TestVoterOnDirectoryOfAClusterWithoutCollectionsStops`).
- Two routers with old directories outvoted each storage node as it started. Only storage and voter machines count now, and only a majority of all of them stops a node (`TestRoutersOfAnotherClusterStopNoStorageNode`).
- A storage node that restarted alone in a split refused its region's empty router. Such a router now follows it from memory (`TestEmptyRouterFollowsTheOnlyReachableStorageNodeFromMemory`).

Two old directories that started first in a new cluster confirmed each other, and the empty nodes copied them. `feeddb init` now writes a random deployment id, which a directory records.
Under another id, a directory is confirmed only once all machines of the topology have its cluster id.
A third tester (a model) found that a drained node, which the topology file still lists, then prevented that for good. Nodes that the map lacks are now ignored, even if they answer: a fourth tester (a model) started such a node on an erased disk, which made all members unready.

Designs that were rejected:

- Requiring a majority of all machines. It does not help a cluster of three, and keeps an empty node out of a region that restarts in a split.
- Refusing a directory with another deployment id. That would stop a cluster whose configuration was generated anew.
- A random id in the State. A leader of an old version drops unknown keys, and an old directory would have to accept whichever id it saw first.
- An id in the hello. Both releases refuse a longer hello, but they ignore the body of the reply to it.
- Keeping the store closed until a majority agrees. A node could then not restart in a split. The check of each connection gives the same protection.
- Trusting the `owner` file. A foreign directory has one too, and a new cluster, which has no id yet, would adopt it.

## Cost

A start takes one more handshake, or up to about 2 s if no node with a confirmed id answers. While versions are mixed, each new connection between versions takes one more call.

A single restarted node among empty ones looks like an old directory in a new cluster, so it now needs `trust-disk` before they copy its data.

These remain undetectable: a cluster cloned from disk images; [some logs of 0.1.0 and 0.2.0](old-directory-names-no-node.md); a foreign directory under an old binary that is no member;
and two old directories that start first in a new cluster with the old deployment id, with none, or whose other nodes all have new names. That has the same files as a cluster whose other nodes lost their disks.

If a whole cluster restarts with a configuration that was generated anew, an empty node can join only once all machines have answered, or after `trust-disk`.

## Test

`TestNodeOnDirectoryOfAnotherClusterStopsAndChangesNothing`, `TestEmptyNodesAdoptASingleOldDirectoryOnlyAfterTrustDisk`, `TestCacheRefusesStateOfAnotherCluster`, `TestSurveyVerdicts`,
`TestNodesOfDifferentClustersRefuseEachOther`, `TestOpenConnectionsCloseWhenANodeGainsAnotherClusterID`, `TestStoreOfAnotherClusterIsRefusedUnchanged` and `TestDirectoryWithAnotherOwnerIsRefused`.

For the deployment id: `TestNewClusterRefusesTwoOldDirectoriesThatStartFirst`, `TestRegeneratedConfigurationNeedsAllMachinesOnce`, `TestRegeneratedConfigurationNeedsNoRemovedNode` and `TestNodesOfOneDeploymentShareARandomID`.
`TestKnownIssueNewClusterAdoptsTwoOldDirectoriesThatStartFirst` shows the open case with the old deployment id.
