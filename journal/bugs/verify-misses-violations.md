# `feeddb verify` misses three kinds of violation

## Found by

A run with planted bugs, and a review of the checks (by a model).

## Symptom

It passed a server that applies caps without checking what replies omit. It accepted six `resend_required` refusals of one op by one node. In the tests, no outage could fail it.

## Cause

Its pages were so short that each reply held every candidate. It counted refusals without their origin. All checks of availability counted as timing checks.

## Fix

A further client asks for long pages in which one source displaces the best candidates of another. The planted bug is then caught in 3 of 3 runs.

A second `resend_required` in the same region, with no change of the faults between, is a violation. Allowing only one in all gave 70 to 80 violations a run; the examples followed splits. A node that is cut off cannot tell a resend from the first delivery, so it must refuse too.

The test fails if a quarter of the cases of `write_availability`, `false_missing` or `false_stale` are violations, and for any violation of `refusal_cause`.

## Cost

None.

## Test

`TestEachHistoryViolatesExactlyItsCheck`, `TestGuaranteesHoldUnderFaults`, and `go test ./internal/lab/verify -run Planted -planted-bugs`.
