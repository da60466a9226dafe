# `node drain` exited with 0 after its drain was cancelled

## Found by

An independent tester of membership (a model).

## Symptom

`node add` cancelled a waiting drain, which then succeeded while its node was an active member.

## Cause

The command waited only until the cluster had no change in progress.

## Fix

A drain fails once its node is a member that is not draining, and an add once its node is not active.

## Cost

None.

## Test

`TestMembershipCommandSucceedsOnlyIfItsResultHolds` in `internal/cli`.
