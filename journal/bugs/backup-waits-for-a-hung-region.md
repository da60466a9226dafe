# A backup took two minutes to say that a region hangs

## Found by

An independent tester (a model), on real processes.

## Symptom

With every process of one region paused, `backup --timeout 3s` printed nothing for 121 s before it named `--allow-stale`.

## Cause

After the stale replicas had refused, each round called the paused one with the timeout of a chunk, one minute.

## Fix

A node that the router cannot reach, or whose last call had no response, must first answer `/healthz` within 3 s.

## Cost

One more call to such a node.

## Test

`TestHungReplicaDoesNotCostTheTimeoutOfAChunk`.
