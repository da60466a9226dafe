# An abandoned increment or purge could apply at any later time

## Found by

An independent tester and a reviewer (models).

## Symptom

A delayed increment was added to the same client's later counter `set`. A delayed purge could reach the successor of its collection.

## Cause

The clients sent `Feeddb-Expires` only with ops that overwrite a value.

## Fix

Every attempt has an expiry. A write with `set` and a schema change wait until the client's abandoned attempts have expired.
A write that is still being resent while its collection is replaced does reach the successor.

## Cost

A batch of increments that is delayed for over 1 s is refused and sent again.

## Test

`TestAbandonedIncrementExpiresBeforeASetOrADeletion`, and its counterpart in `test_failures.py`.
