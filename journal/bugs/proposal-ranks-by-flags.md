# The proposed profile weighted flags and took the time of an unlisted entity

## Found by

An independent tester (a model), on real processes.

## Symptom

It weighted `comments_disabled`, `score_hidden`, `reply_to`, `repo_stars` and `pinned_until`, and preferred `member_created` to `timestamp`.

## Cause

A word like `comments` anywhere in a name made it engagement, and a related entity was recognized only by a short list of prefixes.

## Fix

Names of flags are excluded. If a row has a time of its own, any other word before `created` names a related entity, whose columns are ignored.

## Cost

These remain rules about names: `view_time_ms` and `musicMeta_playCount` are still weighted.

## Test

`TestProposedRankingUsesTheItemsOwnSignals`.
