# Hashes that users cannot make collide

## Problem

Queries compared ids, keywords and set elements by xxHash64, and words by XXH3. Each step of xxHash64 can be inverted, so a short
script finds a second 16-character alphanumeric string with a given hash in about a second. A user who chooses an id could be
matched by another creator's followers, or hide another item.

## Options

| Option | Outcome |
|---|---|
| Compare whole strings | Not built. Viewers' lists would be cached and sent as strings, and each excluded candidate would cost a read of its record |
| 128-bit unkeyed cryptographic hashes | Not built. It doubles the lists in the cache and on the wire |
| A keyed hash that also orders stored sets | Not built. Stored data, digests and backups would depend on the key |
| A keyed hash only in memory and in calls (6aae4b0) | Chosen. A restored cluster draws a new key |

The key is drawn with the first collection and travels in the catalog, which every node has before it sees an entity or a query.
The hash is SipHash-2-4 with its remainder replaced by the string's shard, so that routers and indexes can still tell an excluded
id's shard. Words never leave a process, so they use `hash/maphash`, which is seeded but not cryptographic.

## Costs

- A list that is loaded from disk has to be sorted again. The hashes are uniform, so a bucket sort does it in linear time.
- Hashing the keywords of candidates took 9 µs a query in a cluster profile, of which xxHash64 alone was 2.5. Heads have since
  removed that step ([index-search-cost.md](index-search-cost.md)).

Digests of sets still hash unkeyed fingerprints, because a restore compares digests across clusters. Two replicas that differed
only by swapping one element for a colliding one would have equal digests.
