# Checking the guarantees from outside

## Problem

The simulation shares its author's assumptions, and leaves out Raft, Pebble, the index and the transport. `feeddb verify` was
written from the requirements and the manual, by a model that had not read the server. The server was first read after the
checker was committed, to plant bugs. `catch_up`, `expiry`, rank profile changes and the scenarios `split-router`,
`slow-catch-up` and `mixed` were added after that.

## Design

| Option | Decision |
|---|---|
| Compare final sums | Not built: a loss and a duplicate cancel, and reads during a fault go unchecked |
| Search for a linearization | Not built: the store is not linearizable, and the promises are about age and coverage |
| One digit of a counter for each op | Chosen. Every read names its ops, so registers and sets can be held to exactly those ops without a search |

Base 8 leaves 20 ops for an entity; it takes eight copies of one op to imitate the next. Entities are replaced when full, which
also leaves old ones for checking reclamation.

Requests and responses are stored as sent, and faults as what they entitle the cluster to do. The checker therefore
needs nothing but the file.

Two writes are ordered only if *every* attempt of one precedes every attempt of the other, since each attempt can get its own stamp.

## Planted bugs

One run each, with the scenario built for it, 16 shards, on a busy 2-core machine. All seven took under 150 s, three at a time.

| Bug | Violations | What reaches it |
|---|---|---|
| Acknowledge after one log | 144 `durability` | Cutting a node from its peers but not from the routers, then emptying it |
| No deduplication | 552 `exactly_once` | Resending acknowledged ops to the other side |
| Omit a missing shard | 18 `freshness` | A cut-off router; a dead node's shards are read elsewhere |
| Never report stale | 213 `freshness` | Any split over 5 s |
| Ties by arrival | 7 `agreement` | Sending one token from a fast clock to two other regions, with no later write |
| Serve from an old disk | 23 `catch_up` | A slow disk, and a router with no other replica. The buggy node is honestly stale, so `freshness` does not see it |
| Vote from an old disk | 5 `schema_refusal` | Moving the split while the voter is down. `schema_fork` did not fire in this run |

## Late attempts

The guess was that an `unknown` attempt at a paused storage node would apply on resume, over a newer acknowledged write. Each probe
wrote "old" to 20 registers during the fault, then "new" until acknowledged, and ended the fault.

| Fault | Attempts without an outcome | "old" won |
|---|---|---|
| Storage node paused for 0.5 s; for 8.8 s | 12; 12 | 0; 0 |
| Storage node cut off for 0.8 s; cut from the router for 1.7 s | 8; 8 | 0; 0 |
| Router paused for 7 s; the client timed out after 2 s and used another region | 20 | 20 |

The guess was wrong for storage nodes, which refuse a write that is 400 ms late, and right for routers. It is a documented limit.
Closing it needs an expiry time from the client or kernel receive timestamps; neither was tried.
