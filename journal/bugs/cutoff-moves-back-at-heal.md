# The cutoff of a cut-off region moves back

## Found by

The manual stated it as a limit.

## Symptom

If `max_age` rises during a split, the cut-off region hides entities that return at the heal. Its answers are marked stale meanwhile.

## Cause

The region cannot learn of the change.

## Fix

Open. Stopping its cutoff in every split would show expired entities, and adopting its cutoff at the heal would discard entities that the change kept.

## Cost

None.

## Test

`TestKnownIssueCutoffOfACutOffRegionMovesBack`.
