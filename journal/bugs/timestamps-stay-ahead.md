# Timestamps stay ahead after a correction

## Found by

A reviewer and an independent tester (both models).

## Symptom

For twice the error of the clocks, `ttl` is late and the clients of 0.2.0 cannot write registers or sets. If a cut-off region restarts meanwhile, its writes can lose to ones that are older by up to its downtime.

## Cause

A timestamp cannot go back without making later writes lose. A restarted node continues from its last logged one.

## Fix

Open. Adding half of the downtime at a start was rejected: a clock that is corrected during that downtime would create a new lead.

## Cost

None.

## Test

`TestKnownIssueTimestampsStayAheadAfterACorrection`.
