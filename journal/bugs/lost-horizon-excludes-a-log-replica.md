# A shard stays stale after the owner of its horizon has lost its disk

## Found by

The replication simulation, with seed 1000022818.

## Symptom

No replica was current 30 s after the heal, and one never returned to service.

## Cause

Only one full replica had reclaimed, and it then lost its disk. Its log replica restarted with entries that no other member had, and with a promise below that horizon.
The other members remembered the horizon and [ignored the log replica](restored-disk-repeats-increment.md), but reported only their own horizons. So it never began its handoff, and no proof could cover its pair.

## Fix

A full replica also reports the horizons that it has heard, once it has caught up with the other full replicas.
Reporting them at once was rejected: an empty replica could then make the only remaining copy drop itself.

## Cost

None in space. The case was not reproduced with real processes.

## Test

`TestRegressionSeeds`.
