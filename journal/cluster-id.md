# The cluster's id

## Problem

A cluster had no id until its first collection drew the secret from which the id is computed. Until then any directory fitted any cluster, and `Feeddb-Cluster` was absent.
Beside that, a starting node surveys its peers to learn whether its id is theirs. The aim was to draw the id at the creation, and to delete the survey.

## The id is drawn at the creation

| Where the id comes from | Result |
|---|---|
| The configuration | A cluster that is emptied would keep its id, and a hand-written configuration has none. Rejected |
| A new key of the State | Old stores and backups hold only the secret, so computing the id from it stays in any case, and a leader of 0.3.0 drops the key. Rejected: two mechanisms |
| The secret, drawn with the first State | Chosen. No format changes, and every cluster that has had a collection keeps its id |

A cluster of an earlier version without collections gets its id in the commit that raises the op format to 4. Before that, a leader of 0.3.0 would replace the secret.

The absent id had hidden two cases, which the first version of the change broke:

- Founders that have all lost their disks used to commit a State without an id, which the real one replaced. Now they created a second cluster beside the nodes with the data.
  So a leader creates the cluster only once most storage and voter machines have polled it without a State (`TestFoundersOnEmptyDisksCreateNoSecondCluster`).
- A node that restarts before the other founders have the first State looks like an old directory among empty ones. If its cluster has never had a collection, the empty ones now count as agreeing
  (`TestFoundersThatMissedTheFirstStateJoinARestartedNode`).

## Deleting the survey failed

The experiment let every node trust the id on its disk, so that only the handshake compared ids. Five tests failed:

| Case | Result without the survey |
|---|---|
| A cluster is emptied except for one directory (two tests), or for two under a new configuration | The empty nodes adopt the old id and schemas, and the old data of those nodes' shards |
| One or two routers start on directories of another cluster (two tests) | They are isolated, but keep running with the other cluster's schemas |

The time at which the id is drawn does not matter here. An empty node that meets one node with data has the same inputs whether it has lost its disk or founds a new cluster.
Only further machines, or an operator, can tell the two apart, and the survey is the code that asks them.
An explicit command that creates the cluster would replace it, but every existing deployment script and configuration would need that step.

## The voters as the only authority failed too

The second attempt gave the decision to those who create the cluster. A starting node asks only the voters, exits if one of them has confirmed another id, and counts no other machine.
The commit "Try the voters as the only authority on the cluster id" has it, in 121 lines instead of 262. Both variants ran against the package's tests, less the table of the survey's verdicts:

| An id is decided by | Tests that fail | What is lost |
|---|---|---|
| A leader | 7 | A restarted voter is fenced until it has the others' records, and an empty voter is refused until there is a leader. So a restart of all nodes with one empty voter never ends. While a voter is down, foreign routers keep running. Also the next row's cases |
| A leader, or a majority of voters with that id | 2 | A cluster whose voters have all lost their disks no longer recovers from the other nodes' copies. A region that restarts in a split admits no node on an empty disk, although two of its machines have the data |

The second case had no test, and now has `TestRestartedRegionAdmitsAnEmptyNodeWithoutALeader`.

The wrong guess was that the id needs deciding. It is decided once already. What a starting node lacks is proof that its directory belongs to the cluster that runs now,
and no record on that directory can give it. An authority can, but only while it is reachable, and the product promises restarts without one. In both remaining cases the only witnesses are storage
machines, and asking them is the survey. The variant with a majority also kept the deployment id, the undisputed id for routers and the exception for clusters without collections, and removed neither known issue.

## What stays

Two known issues stay: [a restarted node beside an empty partner](bugs/restarted-node-refuses-empty-partner.md), and [two old directories that start first](bugs/foreign-data-directory.md). Removing either widens the other.
