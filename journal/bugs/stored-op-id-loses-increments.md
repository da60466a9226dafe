# After a failed write, successful writes counted nothing

## Found by

An independent tester (a model).

## Symptom

In both clients, ten successful calls with copies of an op of a failed write counted once. So did eight Python threads that shared the op.
Resending the last 1,000 of `[op] * 6000` counted nothing. Repeating a failed call without an increment undid the writes made in between.

## Cause

A failed write stored its ids in the caller's ops, and only the successful call's own objects lost them. Nothing recorded that an id
was in use, used up or already acknowledged. Ids were stored only if the write had an increment.

## Fix

An op of a failed write refers to a queue of events that all its copies share (`client/repeat.go`, `_repeat.py`). A call removes the events that it repeats,
and returns them if it fails. Once the unacknowledged ops alone have been resent, the acknowledged ones are complete too. Every kind of op is stored.
At first that made a later reuse of one acknowledged assignment lose, as a second tester (a model) showed. Such a call is now a new event, unless the failed write had an increment.

A table of ids in the client was rejected: it either grows without limit or forgets ids. [`Write(ctx, op)`](go-write-by-value-counts-twice.md) needs a handle.

## Cost

`api.Op` has the field `RetryState`. Each op of a Go write takes a global mutex for one copy, and Python copies each dictionary. Neither was measured.

## Test

`TestStoredOpIDServesOneSuccessfulCall` and `TestRepeatedWriteWithoutIncrementKeepsItsPosition` in `client`, and `clients/python/tests/test_repeat.py`.
