# The Go client keeps an invalid token

## Found by

An independent tester (a model).

## Symptom

After `ObserveToken` with a token far ahead, every write failed with `invalid_token`.

## Cause

The router returned the refused token, and the client observed it again just after discarding it.

## Fix

The router omits it. Both clients ignore a token that does not exceed the one they sent, and fall back to the last one that the cluster issued.

## Cost

None.

## Test

`TestRepeatedInvalidTokenIsDiscarded` and `TestInvalidTokenIsNotReturned`.
