# One failed op ended a Go Writer

## Found by

A review of the changes since 0.3.0. It was never released.

## Symptom

A service for 0.3.0 that logs the error of `Flush` and continues got `ErrWriterFailed` from every later `Add`, until its restart.

## Cause

[Without goroutine ids](../explicit-batches.md#a-writers-failures) a failure must stay reported. `Add` refused, so that a loop that adds its op again after each error would not count it without end.

## Fix

| Option | Result |
|---|---|
| Forget a failure at the next `Add`, or after some time or number of reports | Another goroutine's calls can hide it. Rejected |
| Continue, and return the same `*OpError` for ever | The documented resend gives a later op the failed op's id, so it counts twice. Rejected |
| Refuse only an op with the map and content of the previous one | Stops a service that reuses a constant op, and misses a loop that builds its op anew. Rejected |
| Continue, report an old failure as `ErrEarlierFailure` without an `*OpError`, and end it when the op is resent and acknowledged | Chosen |

`Flush` returns an `*OpError` by the first rule of 0.3.0. A loop that resends with the error's id, and a queue consumer with derived ids, get nil once the op has applied.
The `Writer` keeps the id and a hash of up to 65,536 failed ops for that.

## What remains

After an op that is never resent, such as an invalid one, `Flush` never returns nil. A program that acknowledges its queue only after nil, or that adds ops without ids again after any error,
must treat `ErrEarlierFailure` as success if it has one goroutine, or use a `Producer`. The second kind counts each further attempt, as a new event. Its calls equal those of the service above, so no design without the caller's identity serves both.

## Test

`TestAddContinuesAfterAReportedFailure`, `TestOnlyTheResendOfAFailedOpEndsItsFailure` and `TestFlushOfAnotherGoroutineHidesNoFailure`.
