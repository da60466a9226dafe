# A collection with a reused id dropped ops that its predecessor had received

## Found by

An independent tester of schemas and retention (a model).

## Symptom

With all 256 ids used, ops that were replayed into a recreated collection got 200, and it stayed empty.

## Cause

An identity covers the id of the collection, and identities outlive its deletion.

## Fix

A collection that reuses an id gets a random salt, which routers mix into each `op_id`. The catalog version of the deletion cannot serve, because a restore renumbers it and resent ops would then count twice. A restore copies the salt. It is drawn only from op format 3 on, since older routers would derive other identities.

## Cost

The key `identity_salt` in the catalog. A collection that reused its id before the upgrade has no salt.

## Test

`TestOpHasAnotherIdentityInEachSuccessorOfItsCollection` in `internal/server/request`.
