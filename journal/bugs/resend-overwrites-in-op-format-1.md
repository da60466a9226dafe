# A resend overwrites later writes until the op format is raised

## Found by

The manual stated it as a limit.

## Symptom

During an upgrade from 0.1.0, an op that is resent to another replica can overwrite a later write. One absent member, even a router, prolongs that state.

## Cause

Op format 1 has no provisional stamps, and 0.1.0 cannot read format 2. So the format is raised only once every member is upgraded.

## Fix

Open. A replica of 0.1.0 applies each logged copy at its own timestamp, so a newer one must too, or they would differ. That leaves the origin, which in a split cannot tell a resend from a first attempt.
It would have to refuse every such op until the heal, or stamp it by the client's clock, and an origin of 0.1.0 would do neither.
Finish the upgrade promptly, and drain members that will not return.

## Cost

None.

## Test

`TestKnownIssueResendOverwritesLaterWriteInOpFormat1` runs the request parser and the merge code with both the latest format and format 1.

## Since 0.4.0

This needed a node of 0.1.0. The [minimum version](../minimum-version.md) removed that cause, and the test for it.
