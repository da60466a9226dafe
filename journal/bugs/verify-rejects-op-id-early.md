# `feeddb verify` fails `write_availability` with `op_id_early`

## Found by

Four runs of `feeddb verify --duration 150s`, on eight cores each.

## Symptom

Each had 69 to 95 such violations in 5,165 to 6,351 checked writes. All 32 that were printed name `op_id_early`. No safety check failed.

## Cause

The verifier dates some op ids 5 minutes ahead. Since [the fix of early op ids](early-op-id-inflates-decayed-counter.md), a decayed increment with such an id is refused until its time, which version 0.2.0 acknowledged.

## Fix

Open. Either such an op must be acknowledged with the right weight, or the check must exempt exactly those ops.

## Cost

None so far.

## Test

None yet.
