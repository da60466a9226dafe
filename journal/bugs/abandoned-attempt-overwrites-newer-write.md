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

The split is fixed: a node that has heard neither member of some pair for 800 ms refuses every late op once.
Otherwise it first applies what the other full replicas have committed, and refuses the op once if that takes over 300 ms.

The other cases stay open. Versions 0.1.0 and 0.2.0 promise that an unchanged resend applies, so a node must accept some k-th delivery, and a proxy can deliver k times.
Requiring the header, or a value from the refusal, would break those clients. An attempt under 400 ms old could be refused once.
That was not built, because it would refuse concurrent writers in a healthy cluster. The shipped clients send the header.

## Cost
In a split, a late op without the header needs two requests. Otherwise it takes one more round trip to the farthest replica.

## Test
`TestKnownIssueAbandonedAttemptAppliesAtItsSecondDelivery`, which is expected to fail. For the fixed cases, `TestLateOpAwaitsAWriteOfAnotherRegion`, `TestShardIsDisconnectedOnlyInASplit` and `TestLateOpIsRefusedOnceIfItWouldOverwriteANewerWrite`.
