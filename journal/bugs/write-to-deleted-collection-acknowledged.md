# Writes to a recreated collection were acknowledged and discarded

## Found by

An independent tester of schemas and retention (a model).

## Symptom

After a DELETE and a PUT of one name, a write through a router that had missed both got 200, and no region ever showed it.

## Cause

The router encoded the op for the deleted collection. Its origin knew of the deletion, but logged and acknowledged the op because every store ignores it.

## Fix

The origin refuses the call with `resend_required` and brings the router up to date, so the resend is encoded for the successor. `not_ready` would have made the router try the other replicas, of which one may not know of the deletion yet.

## Cost

Ops of other collections in the same call are refused once too.

## Test

`TestOpForADeletedCollectionIsRefused` in `internal/storagenode`.
