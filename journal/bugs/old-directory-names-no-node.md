# A directory of an old version does not name its node

## Found by

A design review by a model.

## Symptom

A node starts on another node's directory of the same cluster, if 0.1.0 or 0.2.0 used that directory last.

## Cause

Those versions record the cluster's secret, but no node id.

## Fix

Partial. A log lists its replicas with their join epochs. It is refused if it has all replicas of another node, and lacks one that this node has had since before the log's newest epoch.
No earlier state of the node's own log can lack that one. The shards in the store and the voter's vote were rejected as evidence, because a node's own old disk can differ in both.

A log without an `owner` file is also refused beside a store that has one, which covers an old version's `log/` alone once the node has run this version.

At the first start after an upgrade, a log of another cluster is refused if it shares no stream origin with the store and ends before the store's latest write.
The first condition alone was rejected: a store that was filled from snapshots shares none with its own log until the next checkpoint.
A foreign log that is newer than the store looks the same. It is replayed unless it was ever truncated, which counts as corruption.

No fix exists for another node's log or directory with the same replicas. No record says which node an origin was, and replicas log the same streams, so it could be the node's own restored disk, and acts like one.

## Cost

A node refuses its own `log/` of an old version beside a store that this version has marked.

## Test

`TestLogOwnerFollowsFromItsReplicas`, `TestUnmarkedLogOfAnEarlierClusterIsRefused`, `TestLogIsRefusedOnlyIfItSharesNoOriginWithALaterStore` and `TestLogOfAnOldVersionBesideAMarkedStoreIsRefused`. `TestKnownIssueOldLogWithTheSameReplicasIsAccepted` shows the case that stays open.
