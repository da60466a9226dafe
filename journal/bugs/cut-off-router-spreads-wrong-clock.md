# A cut-off router spreads its wrong clock

## Found by

An independent tester (a model).

## Symptom

A router started 5 h slow while it was cut off. An increment of 100 that failed over, and writes just after the heal, read 3.1 at a half-life of 1 h.

## Cause

The router published its own clock as `Feeddb-Time`, and dated values by it until its next estimate.

## Fix

Until storage machines have agreed on the time, a router sends no `Feeddb-Time`, refuses writes and fails the `/readyz` of clients. Failing that of load balancers too would take a lone machine, which can still serve stale reads, out of service. Each probe updates the estimate. The Python client creates no `op_id` after such an answer.

## Cost

A router that starts with no storage node in reach stays unready.

## Test

`TestOneMachineDoesNotSetTheTimeOfARouter`.
