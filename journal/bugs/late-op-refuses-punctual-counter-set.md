# A late op makes a punctual counter set in its batch fail once

## Found by

An independent tester of the fixes of counters and late ops (a model).

## Symptom

Without `Feeddb-Expires`, the set got `resend_required`. Version 0.2.0 accepts it.

## Cause

The new rule for late counter sets looks at the lateness of the batch, not at the op's own `op_id`.

## Fix

The rule applies only to an op whose own `op_id` is over 400 ms old.

## Cost

None.

## Test

`TestLateOpDoesNotRefuseAPunctualCounterSet`.
