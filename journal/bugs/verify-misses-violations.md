# `feeddb verify` misses two kinds of violation

## Found by

A run with planted bugs, and a review of the checks (by a model).

## Symptom

It passed a server that applies caps without checking what replies omit. It accepts six `resend_required` refusals of one op, where the manual says one.

## Cause

The planted bug has been missed since calls carry a minimum score for each group. `maxResendRefusals` allows one refusal by each of three origins, and again after a restart.

## Fix

Open. The audit would have to know which origin refused, and the workload needs pages whose caps depend on omitted matches.

## Cost

None so far.

## Test

`TestKnownIssueRepeatedResendRefusalsPassTheAudit`. The missed bug shows only with `go test ./internal/lab/verify -run Planted -planted-bugs`.
