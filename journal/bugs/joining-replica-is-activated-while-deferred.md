# A joining replica became active while it was out of service

## Found by

Seed 296 of `TestViewerCopySeeds`, after an unrelated change had shifted its timing. No release had the bug.

## Symptom

While one member of a moving shard was paused, the shard's new replica became active and did not serve. Its region lacked the shard for up to 1.5 s.

## Cause

A replica that waits only for dead members counts as ready without serving. Since writes fence joining replicas too, one can also be out of service because it waits for a proof that covers a fence.

## Fix

A replica is not ready while its service is deferred.

## Test

The availability check of the simulation, with that seed.
