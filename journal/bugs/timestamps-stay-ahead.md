# Timestamps stay ahead after a correction

## Found by

A reviewer and an independent tester (both models).

## Symptom

For twice the error of the clocks, `ttl` is late and the clients of 0.2.0 cannot write registers or sets. If a cut-off region restarts meanwhile, its writes can lose to ones that are older by up to its downtime.

## Cause

A timestamp cannot go back without making later writes lose. A restarted node continues from its last logged one.

## Fix

The lost write is fixed. Once the clocks are corrected, a node saves the time at which the lead will end, and a start continues from where the running nodes are. Adding half of every downtime was rejected: a clock that is corrected during that downtime would create a new lead.

The rest is open. A client of 0.2.0 needs a stamp below its expiry and above the earlier writes, and none is both. An exact `ttl` needs each element to store its origin's lead, which is a new format that has not been tried.

Resetting timestamps that are over 10 s ahead was tried. It ends the lead, but stamps later writes below earlier ones, and fails `TestTimestampsThatAreAheadAdvanceAtHalfRate`.

A region that was down during the correction and restarts in a split cannot compute the others' timestamps. They have advanced at the full rate until the correction
and at half of it since, and the region has the same files and clocks whenever the correction happened.

## Cost

None.

## Test

`TestTimestampsThatAreAheadAdvanceDuringDowntime` and `TestKnownIssueTimestampsStayAheadAfterACorrection`.
