# A cluster starts with only fast clocks

## Found by

The developer of the cluster time (a model), by reading.

## Symptom

A cluster that is created more than the retry window ahead refuses every `op_id` after the correction. A change of retention after all nodes have started ahead raises the cutoff for good.

## Cause

A new cluster has no earlier time to compare with. After a restart of all nodes, the gap may be downtime, and a cutoff that ignored it would move back.

## Fix

Open. Check the clocks before the first start, and before a change of retention that follows a restart of all nodes.

## Cost

None.

## Test

`TestKnownIssueClusterCreatedWithFastClocksRefusesOpIDs`.
