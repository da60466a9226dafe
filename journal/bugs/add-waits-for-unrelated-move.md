# `node add` waited without limit for an unrelated blocked move

## Found by

An independent tester of membership (a model).

## Symptom

Adding a router had not returned after 60 s, because a move in another region was blocked.

## Cause

The command waited until the whole cluster had settled.

## Fix

Beside a blocked change, the command succeeds once its node has its share of the full replicas. Otherwise it names the blockers after 10 s.

## Cost

None.

## Test

`TestMembershipCommandSucceedsOnlyIfItsResultHolds` in `internal/cli`.
