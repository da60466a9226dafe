# A late op makes a punctual counter set in its batch fail once

## Found by

An independent tester of the fixes of counters and late ops (a model).

## Symptom

Without `Feeddb-Expires`, the set got `resend_required`. Version 0.2.0 accepts it.

## Cause

The new rule for late counter sets looks at the lateness of the batch, not at the op's own `op_id`.

## Fix

Open. Untried: apply the rule only to an op that is late itself.

## Cost

None so far.

## Test

`TestKnownIssueLateOpRefusesAPunctualCounterSet` in `internal/engine/store`.
