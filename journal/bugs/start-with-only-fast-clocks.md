# A cluster starts with only fast clocks

## Found by

The developer of the cluster time (a model), by reading.

## Symptom

A cluster that is created more than the retry window ahead refuses every `op_id` after the correction. A change of retention after all nodes have started ahead raises the cutoff for good.

## Cause

A new cluster has no earlier time to compare with. After a restart of all nodes, the gap may be downtime, and a cutoff that ignored it would move back.

## Fix

A new cluster promises nothing until a node has run for one retry window, so a correction within that time is harmless. An error that lasts longer equals a true date in every input.

The change of retention is open. It could be refused until the gap has closed, but that would block it for a weekend after every cluster's weekend of downtime.

## Cost

A new cluster reclaims up to one retry window later, or more if every node restarts within it.

## Test

`TestClusterCreatedWithFastClocksAcceptsOpIDs` and `TestKnownIssueClusterWithLastingFastClocksRefusesOpIDs`.
