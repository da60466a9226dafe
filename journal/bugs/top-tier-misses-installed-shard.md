# A top tier could lack the best items of an installed shard

A node loads a rule of a top tier with a search, and a watcher reports the writes that the search may miss. The installation of a snapshot broke that:
it stores all entities of the shard first, and ranks them later in one build. A search between the two steps missed them, and so did a watcher that began with it.
The rule's bound then claimed that the copy had every better item, and the router proved wrong pages until the rule was loaded again.

A router stops following a shard once it learns that the node does not serve it. So the subscription had to outlast the installation, and load a rule during it.
The bug was found by reading, and reproduced with a node's publisher and a copy in one process. Six runs on real processes, each with an emptied node of 2.1 million items, did not show it.

| Option | Outcome |
|---|---|
| Refuse the search of a rule during an installation | Not built. A node that receives many shards would load no rule for minutes |
| Report the entities to the watchers again once they are ranked | Chosen. A watcher that overflows ends its subscription, which starts again |

Test: `TestRuleLoadedDuringASnapshotInstallationGetsTheShardsEntities`.
