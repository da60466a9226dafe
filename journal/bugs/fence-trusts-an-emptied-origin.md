# A fence trusts an origin that has lost its disk

## Found by

The simulation, in one of 15,000 routed seeds. No release has this bug.

## Cause

A fence ends once the replica at home has applied what the write's origin reports as committed. The origin crashed after it had acknowledged the write,
and returned on an empty disk within the fence. Its positions lacked the write, so the fence ended and queries at home missed it.

## Fix

The origin's positions count only once its process has synchronized with all of its partners. Until then the fence waits for a proof, or makes the shard stale.

## Test

Seed 1000000009229 in `internal/lab/simulation/testdata/regression_seeds.txt`.
