# `safe-to-stop` counted a router that was shutting down

## Found by

An independent tester (a model).

## Symptom

While one of a region's two routers waited for its load balancer after SIGTERM, the other was safe to stop.

## Cause

A report said neither whether the node was ready nor whether it was stopping.

## Fix

It says both. A stopping node counts as unreachable for its replicas, its vote and its router, and only a ready router counts.

## Cost

A rolling restart waits for each router's `/readyz`.

## Test

`TestCheckStopCountsNoStoppingNodeOrUnreadyRouter` and `TestStopCheckSeesACutLinkAndAStoppingRouter`.
