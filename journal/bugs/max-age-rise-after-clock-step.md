# Raising `max_age` after a step of the clocks revives expired entities

## Found by

An independent tester of the core (a model).

## Symptom

After slow clocks were stepped 10 minutes ahead, raising `max_age` showed an entity that had expired 5 minutes earlier.

## Cause

Reads follow a jump at once, but a change of retention was dated at the time before it. The cluster cannot tell whether the jump was a fault, in which case that is right.

## Fix

The change is refused with `not_ready` unless it has `min_cutoff`. The error gives the present cutoff, so the operator decides.

## Cost

One more key in such a change, for 100 times the step and at most 7 days.

## Test

`TestRetentionChangeNeedsATrustedTime`.
