# An abandoned attempt without an expiry can overwrite a newer write (open)

## Found by
An independent tester (a model).

## Symptom
A proxy delivers an attempt without `Feeddb-Expires` after its client's next write. The attempt wins if it is under 400 ms old,
is delivered twice, or reaches a replica that lacks the newer write.

## Cause
Each case gives the node the same bytes at the same times as a history in which the op must apply: a concurrent writer, a lagging
consumer that resends after `resend_required`, and a lagging consumer in a split.

## Fix
None. Versions 0.1.0 and 0.2.0 promise that an unchanged resend applies, so a node must accept some k-th delivery, and a proxy can deliver k times.
Requiring the header, or a value from the refusal, would break those clients. Refusing every first attempt would cover a single delivery, at twice the requests; it was not built.
The shipped clients send the header.

## Cost
None.

## Test
`TestKnownIssueAbandonedAttemptAppliesAtItsSecondDelivery`, which is expected to fail.
