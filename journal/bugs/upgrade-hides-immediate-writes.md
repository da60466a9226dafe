# Queries miss `immediate` writes during a rolling upgrade

## Found by

The [check of compatibility](../compatibility-0.4.0.md), which reads every write back while it upgrades a cluster of 0.3.0.

## Causes

| Cause | Fix |
|---|---|
| A 0.3.0 router reads a restarting node's shards from another region, and has no `remote_shards` to say so | The runbook restarts routers first |
| New routers sent no fence before op format 4. So a node that returned could serve without the writes that had just gone to another region | They send fences from the start. The returning node runs the new version, and knows them |
| A stopping node feeds the top tiers for 600 ms after writes have left it, and one of 0.3.0 refuses fences | Before op format 4, a refused fence is repeated until its node is unreachable, for at most 750 ms |

The last fix delays `immediate` writes to a stopping node's shards by up to 0.6 s, once. If writes avoid a running node of 0.3.0, as for a slow disk, each takes 0.8 s until that node is upgraded.
Witnesses and the fences of moves still need op format 4.

## Result

Each run restarts 15 nodes on five shared cores, and checks 15,000 to 20,000 writes.

| | Writes that an answer lacked without naming their shard, in each run |
|---|---|
| Nodes in random order | 26 |
| Routers first | 0, 3, 7, 1 |
| With fences that end at a refusal | 2, 5, all at a stop |
| With repeated fences | 0, 0, 0, 0 |

## Test

`scripts/compatibility/check.py DIRECTORY rolling`, and `TestRefusedFenceOfAnUpgradeIsRepeatedForALease`.
