# A counter set that spans a short split is refused

## Symptom

Seed 2000001833 of `TestCounterSetSeeds`, one of its first 2,500, violates availability: a replica refuses a `set` with the retryable `overloaded` under a single fault. Nothing is logged or lost.

## Cause

The `set` arrives 57 ms into a split of 672 ms, and waits for the increments that its token may follow. The peer returns before it counts as silent for good,
and the write's second ends 385 ms after the heal. It asked for the peer's positions once, in a message that the split lost. So it waited for the next heartbeat,
and then for the two ticks by which a fetch is usually delayed.

## Fix

A barrier that has lasted a tick asks again in each tick, and fetches its targets at once.

## Test

Seed 2000001833 in `TestRegressionSeeds`.
