# Calling Write(ctx, op) again after a failure counts twice

## Found by

A reviewer (a model).

## Symptom

`Write(ctx, op)` applied but lost its response. The same call again counted a second time.

## Cause

The call receives a copy of `op`, so it cannot store the op id in it.

## Fix

`WriteError.Ops` is a handle for the failed call: `Write(ctx, failure.Ops...)` counts once. The manual shows only that form and a slice.

The call without a handle cannot be fixed. Take two programs whose first `Write(ctx, op)` applies and fails, and which then read the count 1.
One calls `Write(ctx, op)` to repeat the event and requires 1. The other calls it for a new event and requires 2. The client receives the same calls with
the same arguments, down to the addresses of the maps, so it gives both the same count, and one is wrong. Matching by content would choose 1, and lose an acknowledged increment.

Since [explicit batches](../explicit-batches.md), the second call is refused instead.

## Cost

A failed call copies its slice.

## Test

`TestStoredOpIDServesOneSuccessfulCall`. Without the handle: `TestRepeatedWriteByValueIsRefused`.
