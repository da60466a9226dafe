# One goroutine's Flush hid a failure from the others

## Found by

An independent tester (a model).

## Symptom

Eight goroutines each added an op that failed, and most got nil from `Flush`.

## Cause

The first `Flush` cleared the failure for all.

## Fix

Every `Flush` in progress reports a failure, as does every later one until an op is added.
That missed one order: between a goroutine's `Add` and its `Flush`, another reports the failure and adds again. So the `Writer` also keeps each
failure for the goroutine that added the op, by the id in its stack trace.

Without that id, this order equals that of one goroutine that recovers from a failure. Keeping the error until `Close` was rejected: a program that adds
its ops again after a failed `Flush` would count them without end. A goroutine that flushes ops of other goroutines gets only the first rule.

The ids were later [replaced](../explicit-batches.md#a-writers-failures) by a permanent failure and `Producer`.

## Cost

11 µs for each `Add` on a busy 2-core machine; none for `AddFunc`. After 65,536 goroutines have left a failure unflushed, each older goroutine gets one error, even without a failed op.

## Test

`TestAddContinuesAfterAReportedFailure`, `TestFlushOfAnotherGoroutineHidesNoFailure` and `TestProducerReportsOnlyItsOwnFailuresOnce`.
