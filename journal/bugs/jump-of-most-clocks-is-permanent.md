# A jump of most clocks expires entities for good

## Found by

The manual stated it as a limit. A reviewer (a model) noted that the monotonic clock shows the jump.

## Symptom

After all clocks had been ahead, entities did not return, new uploads stayed hidden, and every `op_id` was refused as expired.

## Cause

Eviction, `reject_before` and the cutoff at a change of retention followed the median at once, and none could fall.

## Fix

They use a [safe time](../../docs/internals/clocks.md#if-most-clocks-jump), which leaves out a recent jump ahead, and which a starting node copies from its peers. It is also saved in a file: the last logged timestamp, which was tried first, follows a jump. The clients replace an unused `op_id` that they dated before a correction.

A safe time that may rise by only 1% over the monotonic clock was rejected: after a brief jump back by two days, it would lag for 200 days.

## Cost

After a real correction ahead, expired data is freed late by its size for up to 7 days, and raising `max_age` meanwhile shows the entities of that interval again. After one back, retention cannot change for up to an hour.

## Test

`TestRestartAfterAWriteUnderFastClocksExpiresNoOpID`, `TestCorrectionAfterAStartWithSlowClocksIsNoJump`, `TestSafeTimeIgnoresAJumpOfAllClocks`, `TestJumpOfAllClocksExpiresNoOpID` and `TestOpIDIsRenewedAfterTheClusterTimeIsCorrected`.
