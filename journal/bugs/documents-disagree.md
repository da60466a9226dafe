# The manual contradicts itself in ten places

## Found by

A reviewer of the promises (a model).

## Symptom

Two pages gave different rules for each of: the old definition of a profile, redirects, refused feeds, late answers, `limit_exceeded` for one op, `membership_conflict`, a second import, missing shards with a reachable replica, the visibility of a purge, and `local stop`.

## Cause

A summary on one page omitted a condition that the reference on another stated.

## Fix

Each summary now has its condition, or a link to it.

## Cost

None.

## Test

None: no behavior changed.
