# A member's changed roles were ignored

## Found by

An independent tester (a model).

## Symptom

A member restarted without its router role, and stayed listed as a router. The cluster's only real router was then safe to stop, and could be drained.

## Cause

Nothing compared the roles that a node runs with those in the map.

## Fix

Both checks count only nodes that run a router. `node add` records a changed router role, and refuses a changed storage or reader role. A member that runs without its storage role is rebuilt like an unreachable one.
Exiting on any difference was rejected, because such a node would fail at its upgrade.

## Cost

None.

## Test

`TestRouterRoleFollowsTheRunningNode` and `TestMemberThatDropsTheStorageRoleIsRebuilt`.
