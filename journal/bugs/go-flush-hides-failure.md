# One goroutine's Flush hid a failure from the others

## Found by

An independent tester (a model).

## Symptom

Eight goroutines each added an op that failed, and most got nil from `Flush`.

## Cause

The first `Flush` cleared the failure for all.

## Fix

Every `Flush` in progress reports a failure, as does every later one until an op is added.
One order remains: between a goroutine's `Add` and its `Flush`, another reports the failure and adds again. Keeping the error until `Close` would cover it,
but a program that adds its ops again after a failed `Flush` would then count them without end. Such goroutines need `AddFunc`.

## Cost

One more mutex for each `Add`.

## Test

`TestEveryFlushReportsAFailureUntilTheNextAdd`.
Open: `TestKnownIssueFlushMissesAFailureAfterAnotherGoroutinesAdd`.
