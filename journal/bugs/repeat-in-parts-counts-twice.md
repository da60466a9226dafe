# Calls with parts of a failed write were misread

## Found by

An independent tester (a model).

## Symptom

In both clients, 24 increments of a failed write counted 39 times when they were repeated one at a time, or whole after another caller had sent one of them.
A later reuse of an acknowledged assignment had no effect if the failed write had any increment. A constant assignment failed every call once its stored id had expired.
Python ops that were saved as JSON held ids that were never sent, and counted twice. So did copies of one op if the resend of the listed ones failed and was repeated.
Go's `encoding/gob` refused failed ops, until the type of `RetryState` was registered.

## Cause

The first successful call without an acknowledged op ended all acknowledged events. One increment fixed the ids of a whole write, no stored id was ever renewed,
and a refused op got a new id at its repetition.

## Fix

Acknowledged events end only if the caller skips one, or repeats the last unacknowledged op first. They never end in a call that repeats an unacknowledged op.
Renewing single assignments was [undone](repeat-in-chunks-counts-twice.md), except for expired ids. Every op is sent with the id that it shows. Copies are also compared with the latest failed call.

Two sequences have two readings with the same calls. If the unacknowledged ops come first, sending the ops one at a time equals resending
the listed ones and then reusing the others for new events. Guessing counted twice, so the client refuses such a call. A call with exactly the acknowledged ops
equals a repetition without the invalid ones, and is taken for that if the write has an increment.

## Cost

A failed call indexes the fields of its ops. An assignment that is repeated after the retry window takes a new position.

## Test

`TestCallsWithPartsOfAFailedWrite`, `TestCallThatMayContinueARepetitionIsRefused`, `TestWriterRepeatsAFailedSliceInAnyOrderOfResults`, `TestFailedResendOfCopiesIsRepeatedWhole`, `TestExpiredStoredOpIDIsRenewedOnlyForAnIndependentAssignment` and `clients/python/tests/test_repeat.py`.
