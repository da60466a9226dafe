# A repetition that fails in part miscounts increments

## Found by

An independent tester of the clients (a model).

## Symptom

A write of A, B and C listed B and C, and their resend listed B. Repeating that resend one op at a time counted C twice. 0.2.0 counted it once.
If the listed ops took two resends, the next use of the same ops lost increments. One op with the caller's id in a partly failed write had both effects.

## Cause

Whether the caller repeats all ops or only the listed ones was tracked only for the first failure, and only through ops whose ids the client had assigned.

## Fix

Each failed call has its own state, and each op's result refers to its result in the enclosing failed call (`client/failedcall.go`, `_failed_call.py`).
In a call that mixes both kinds of id, ops with the caller's id carry that state too.

## Cost

About 24 bytes for each op and nested failure in Go.

## Test

`TestNestedRepetitionsCountOnce` and `test_nested_repetitions_count_once`: random callers with up to three nested failures.
