# A new node could stop reclamation for up to 20 minutes

## Found by

`TestResendAfterReclamationIsRefused`, which failed in 2 of 2 runs on 32 cores and passed on two. The fix of the cluster time had introduced the bug.

## Symptom

No identity was reclaimed within the test's minute.

## Cause

A node with no saved time that heard a peer's `reject_before` before making its own derived its saved time from it. That promise is truncated to 10 minutes, and trails by 10 more without a proof. The node took the difference for downtime, which it closes only gradually.

## Fix

Such a node starts from its own estimate of the time, if the promise trails by no more than that.

## Cost

None.

## Test

`TestPromiseThatTrailsDoesNotDelayTheTimeOfAnEmptyNode` in `internal/replication`.
