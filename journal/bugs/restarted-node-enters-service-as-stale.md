# A restarted node entered service as stale

## Symptom

About half a second after a storage node's restart, answers named some of its shards stale, with a `max_lag_ms` just above 5,000, although
the node had caught up. `feeddb verify` reported `false_stale` in `kill-node`. It needed `immediate` writes during the restart.

## Cause

Routers send a starting node's writes to another region, and [fence](../../docs/internals/replication.md#fences) the node. A replica that was not in service ended
each fence at once, and in return required a proof as of that fence. The first proof is at least a round trip old, so it rarely covered the last fence.
The replica entered service all the same, and was stale until the next heartbeat.

## Fix

A replica that has caught up stays out of service until its proof covers the fences that it has ended in that way. Meanwhile new fences wait for
their entries, as on a current replica, so the requirement stops rising. After 1.5 s it enters service in any case, because a slow disk may never cover them.

Only waiting for the proof would not work: the fences continue for as long as the replica is out of service.

## Cost

A replica that was fenced enters service about one heartbeat later.

## Test

`TestFencedReplicaEntersServiceAsCurrent` in `replication`. On real processes with 100 `immediate` batches a second, answers had a `max_lag_ms`
above 5,000 after 4 of 4 restarts without the fix, and after 0 of 4 with it.
