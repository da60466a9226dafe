# A counter `set` keeps an increment that precedes its token

## Found by

An independent tester (a model).

## Symptom

One region acknowledges an increment of 5. A `set` to 0 with its token reaches another region before the increment does. The counter reads 5 for good. No fault is needed.

## Cause

`resolveCounterSets` subtracts only the increments that the origin has applied. `after` raises the timestamp, but waits for no entry.

## Fix

Open. A `set` could wait until the freshness proof covers its token, but in a split that wait has no end. Sending both ops to one region avoids the bug.
The tester's second case, [an abandoned increment](abandoned-increment-has-no-expiry.md), is fixed.

## Cost

None.

## Test

`TestKnownIssueCounterSetKeepsIncrementThatPrecedesItsToken`, which also checks that the same `set` works 5 s later.
