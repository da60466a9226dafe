# `memory_full` outlasts the shards that caused it

## Found by

An independent tester (a model).

## Symptom

Nodes that a rebuild had taken to 90% of their memory refused new data until a restart, although the extra shards had left and their gauge showed 70%.

## Cause

The entity store keeps freed records for reuse, and never returns them to the system. The check at 90% counted them as used.

## Fix

A node remembers the highest resident size at which it had no headroom. Once it has headroom again, it accepts data while it stays below both that peak and its limit.

Ignoring freed records at 90% would be unsafe: entities of another size cannot reuse them, so the process could outgrow its limit. Releasing pages would not suffice, because the records of different shards share them.

## Cost

Such a node takes writes while more than 90% of its memory is resident. If new entities do not fit the freed records, it refuses again at its former peak, until a restart.

## Test

`TestNodeAcceptsDataBelowItsPeakAfterShardsHaveLeft`.
`TestKnownIssueNodeRefusesDataAtItsFormerPeak` shows the refusal that remains.
