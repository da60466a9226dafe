# With a node down, repeated adds of the same elements reach the limit of a set

## Found by

An independent tester of the fixes of write order (a model).

## Symptom

The 97th add of the same 700 KB got `limit_exceeded`. Version 0.2.0 accepts all 150.

## Cause

The [fix of rebatched resends](rebatched-resend-reverses-ops.md) keeps overwritten versions for up to 10 minutes while a full replica is away, and they count toward the 64 MiB.

## Fix

Overwritten versions no longer count toward the limit. A set is read whole, so its changes get the retryable `overloaded` once it stores 128 MiB with them.

## Cost

While a replica is away, a set can take twice its limit.

## Test

`TestRepeatedAddsDoNotCountTowardTheSetLimit`.
