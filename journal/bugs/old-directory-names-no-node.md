# Open: a directory of an old version does not name its node

## Found by

A design review by a model.

## Symptom

A node starts on another node's directory of the same cluster, if 0.1.0 or 0.2.0 used that directory last.

## Cause

Those versions record the cluster's secret, but no node id.

## Fix

None. The shards in the store and the vote in the voter's record were considered as evidence, but a node's own old disk can differ in both. Directories are protected from their first start with this version.

## Cost

None.

## Test

`TestKnownIssueOldDirectoryOfAnotherNodeIsAccepted`, which is expected to fail.
