# The cutoff of a cut-off region moves back

## Found by

The manual stated it as a limit.

## Symptom

If `max_age` rises during a split, the cut-off region hides entities that return at the heal. Its answers are marked stale meanwhile.

## Cause

The region cannot learn of the change.

## Fix

Open. Stopping its cutoff in every split would show expired entities, and adopting its cutoff at the heal would discard entities that the change kept.

No rule avoids all three once the change is accepted. The cut-off region has the same inputs whether or not `max_age` rose, so it must hide an entity that passes the old age.
The other side must show that entity. After the heal they must agree, so it either returns in one region or expires early in the others.

The majority could refuse or postpone the change until every router has it. That was not built: while one router or region is down, entities that the operator tries to keep would expire for good.

## Cost

None.

## Test

`TestKnownIssueCutoffOfACutOffRegionMovesBack`.
