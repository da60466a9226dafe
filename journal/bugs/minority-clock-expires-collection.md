# One fast clock expires a collection

## Found by

An independent tester (a model).

## Symptom

With one of three machines 48 h ahead, its region showed 0 of 50 entities and did not mark the answer. Raising `max_age` there hid them, and new uploads, in every region.

## Cause

A router took the upper median of whatever clocks it had heard, its own included. Votes were per process and never expired. That time dated the change of retention. Storage nodes had a second rule, under which 4 fast clocks of 9 could raise `reject_before` for good.

## Fix

`hlc.Estimator` serves both roles, with one vote for each storage machine and [three levels](../../docs/internals/clocks.md). A change of retention and `reject_before` need the confirmed level. The lower median alone would only have moved the bug to slow clocks.

## Cost

After a restart of all nodes, a schema with `retention` is refused until most storage machines are back. Messages grow by a few bytes.

## Test

`TestVotesAfterAStart`, `TestConfirmedTimeOutlastsItsVotes`, `TestOneMachineDoesNotSetTheTimeOfARouter`, `TestRetentionChangeNeedsATrustedTime` and `TestPromiseOfOnePeerIsCopiedOnlyUpToTheTime`.
