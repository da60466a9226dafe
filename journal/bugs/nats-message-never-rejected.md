# The NATS consumer redelivered some invalid messages for ever

## Found by

An independent tester (a model).

## Symptom

An expired message for an absent counter, and a malformed one of 600 KB, never reached the dead-letter stream. A message that may have counted went there with no sign of that.

## Cause

The router reported `unknown_field` before it read the op id. The error header quoted the whole message, so the copy exceeded `max_payload`. The consumer ignored `OpError.Outcome`.

## Fix

The router checks the op id first. The header is truncated, and left out if it does not fit. An op with the outcome `unknown` is delivered again, and a dead letter has the header `Feeddb-Outcome`.

## Cost

None.

## Test

`TestExpiredOpIDPrecedesSchemaErrors`, `TestMalformedMessagesAreRejected` and `TestDeadLetterSaysThatItMayHaveCounted`.
