# A cut-off router spreads its wrong clock

## Found by

An independent tester (a model).

## Symptom

A router started 5 h slow while it was cut off. An increment of 100 that failed over, and writes just after the heal, read 3.1 at a half-life of 1 h.

## Cause

The router published its own clock as `Feeddb-Time`, and dated values by it until its next estimate.

## Fix

Until storage machines have agreed on the time, a router sends no `Feeddb-Time`, refuses writes and fails `/readyz`. Each probe updates the estimate. The Python client creates no `op_id` after such an answer.

## Cost

A router that starts with fewer than two storage machines in reach, none of which knows the time, stays unready.

## Test

`TestOneMachineDoesNotSetTheTimeOfARouter`.
