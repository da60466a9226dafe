# A counter set that spans a short split is refused

## Symptom

Seed 2000001833 of `TestCounterSetSeeds`, one of its first 2,500, violates availability: a replica refuses a `set` with the retryable `overloaded` under a single fault. Nothing is logged or lost.

## Cause

The `set` arrives 57 ms into a split of 672 ms, and waits for the increments that its token may follow. The peer returns before it counts as silent for good,
and the write's second ends 385 ms after the heal. That it was still waiting for the peer's backlog is read from the events and the code, not traced.

## Fix

None yet. Stamping the `set` anyway could keep an increment that it must cancel. Fetching at once for a waiting barrier has not been tried.

## Test

`go test ./internal/lab/simulation -run TestCounterSetSeeds -seed 1833 -seeds 1 -events -v`
