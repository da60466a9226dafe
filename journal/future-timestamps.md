# Timestamps in the future

## Problem

A score rises with its `time_field`, so a post dated 2099 ranked first for good. Routers refused values over 24 hours ahead, but only
if a profile already used the field, and 23 hours were enough to lead a feed. A value should score as at most 10 minutes after its write.

## Options

| Option | Assessment |
|---|---|
| Refuse or change the value at admission | Misses profiles that are added later, and data that is already stored. Filters and hits need the real value |
| Limit by the time of the query | Scores would change without a write, which the index's bounds exclude. The post would also stay first |
| Limit by the stamp of the winning write | Chosen. The stamp is in the store, snapshots and backups of 0.1.0, and is the same on every replica, so no format changes |

The index holds no stamps. A second word for each timestamp would take the standard row from 64 to 72 bytes, and so to two cache lines.
Instead a free bit of the timestamp's word says that the record holds a limit. That costs other entities one byte for each timestamp field.

The store skips the index for an op that leaves the digest unchanged, and digests omit stamps. Writing the same future value again
moves its limit, so an op that sets a timestamp always reaches the index. Otherwise a replica's scores would change at its next restart.
