# An explored hit used the lists of a missing viewer

## Found by

The benchmark's checker, in the first run of `personalised`, on overloaded cores. No release has this bug.

## Symptom

41 answers with `viewer_missing` had an explored hit whose score included the viewer's weights and follows.

## Cause

The lookup had replied with the lists and a draw. The read then gave up the viewer's shard at the deadline, but exploration still took that reply's hits.

## Fix

If the viewer is missing in the answer, the lookup's draw is unused, and later stages carry empty lists.

## Cost

One more call for such a page.

## Test

`TestDrawOfALookupIsUnusedOnceTheViewersShardIsMissing`
