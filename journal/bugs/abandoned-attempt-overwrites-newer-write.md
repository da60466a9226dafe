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
Requiring the header, or a value from the refusal, would break those clients.
A proxy can also reuse a connection or wait between deliveries, so neither marks a resend. Ordering a late op by its `op_id` would lose the writes of clients with slow clocks.

Checking ops under 400 ms old too was built, and fixes that case. It was removed because it refuses plain writers in a healthy cluster.
These are 200 writes each, with an `op_id` and without the header, on a local cluster on a busy machine:

| Writers | Without the check | With it |
|---|---|---|
| Eight, of one entity | None refused | 113 refused |
| One, of one entity, with a clock 100 ms slow | None refused | 157 refused |
| One, of distinct entities | Median 16 ms | Median 38 ms |

The shipped clients send the header. Others avoid this case by waiting 400 ms between giving up and their next write.

## Cost
In a split, a late op without the header needs two requests. Otherwise it takes one more round trip to the farthest replica.

## Test
`TestKnownIssueAbandonedAttemptAppliesAtItsSecondDelivery`, which is expected to fail. For the fixed cases, `TestLateOpAwaitsAWriteOfAnotherRegion`, `TestShardIsDisconnectedOnlyInASplit` and `TestLateOpIsRefusedOnceIfItWouldOverwriteANewerWrite`.
