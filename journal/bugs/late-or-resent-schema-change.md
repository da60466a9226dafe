# A late or resent schema change erased a successor, or undid a newer change

## Found by

Independent testers of clients, and of schemas and retention (models).

## Symptom

A DELETE that a paused load balancer forwarded late, or that a client resent after a lost response, deleted the new collection of that name. A late PUT put an older rank profile back. `node add`, `drain` and `trust-disk` were open to the same.

## Cause

A change named its target only by name, and had neither an id nor an expiry. `if_version` cannot help, because a successor starts at version 1.

## Fix

Each response to `/readyz` has a `Feeddb-Change-Id`, which holds the router's metadata version, the time and a nonce. The clients send it with every attempt of a change. The metadata keeps the last 128 changes, and the leader checks them as it builds its log entry:

- A recorded id gets its recorded result.
- A change is refused if its collection or node has a record above the id's version, or if such a record may have been dropped. The client then starts again with a new id, unless an earlier attempt may have applied.
- A change with an id is recorded even if it modifies nothing. Otherwise an abandoned DELETE could follow its sender's PUT of the same schema. So is a DELETE that gets 404: an independent tester of this fix (a model) saw an abandoned PUT create the collection after one.

An expiry alone was rejected: a proposed entry can commit at any later time, and a resend within the expiry would still reach a successor. Routers do refuse an id after a minute, and a node refuses a `trust-disk` whose id is older than its process.

A request without the header cannot be told from a new one, so plain HTTP callers have to send it.

`TestLostRegionIsReplaced` had failed now and then with `outcome_unknown`. By reading, a new voter that cannot hear all others ends its fence by raising the term, which its safety requires and which deposes the leader. The command had therefore slept and repeated its change, without knowing whether the first had applied. That resend is gone: the id now gives the true outcome.

## Cost

One more request for each change, and up to about 25 KB of metadata before compression. Repeating a PUT with an id commits a metadata version. Ids are issued from op format 3 on; until then the clients do not resend a change that may have applied.

## Test

`TestLateOrResentDeleteSparesTheSuccessor`, `TestLatePutFollowsNoLaterChangeOfItsCollection` and `TestChangeIDServesOneRequest` in `internal/cluster/meta`.
