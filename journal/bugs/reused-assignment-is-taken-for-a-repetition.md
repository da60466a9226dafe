# A reused op of a failed write is taken for its repetition

## Found by

An independent tester (a model).

## Symptom

`block` is acknowledged in a failed call that has an increment. The program does not resend the listed ops. It writes `state=public`, and then `block` again. That succeeds, and the state stays `public`. 0.2.0 does the same.

## Cause

The op still has its stored id, and so keeps its position.

## Fix

None seemed possible. A program that writes `state=public` and then repeats the failed call one op at a time makes the same calls up to that point.
For it, `block` must succeed and `public` must stay, as in 0.2.0. So neither a new id nor an error is right, and the repetition takes precedence.
Renewing such assignments was tried, and [broke repetitions](repeat-in-chunks-counts-twice.md).

A failed call without an increment has the same two readings, and 0.2.0 took the other one. That stays too: if its repetition starts with a chunk of acknowledged ops alone,
all its ops are new events, and overwrite the writes in between.

With [explicit batches](../explicit-batches.md), a repetition in parts has another form, so both calls are now refused.
An op that the error listed, and a whole failed call, are still repetitions at their next use: that is their definition.

## Cost

A program must build a new op for a new event, or remove the id.

## Test

`TestAcknowledgedOpWithoutAListedOneIsRefused`, and its counterpart in Python.
