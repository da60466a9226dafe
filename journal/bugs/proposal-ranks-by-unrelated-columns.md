# The proposed profile ranked by unrelated columns

## Found by

An independent tester (a model), on real processes.

## Symptom

For rows with `author_created_utc`, `created_utc`, `score` and `edited` (0 or a Unix time), it weighted `edited` and took the author's time.

## Cause

It weighted every counter and took the first timestamp. The zeros made `edited` a counter.

## Fix

`0`, `-1` and `false` are absent timestamps. The profile ignores columns of related entities, prefers counters named like engagement, and takes the densely filled timestamp that is most like a time of creation.

## Cost

Beside `likes`, a counter with an unusual name gets no weight.

## Test

`TestProposedRankingUsesTheItemsOwnSignals`.
