# A cancelled decayed sum truncates small increments

## Found by

The journal stated it as a limit.

## Symptom

After an increment of 2^62 has been cancelled, one of 1 that is 20 half-lives old counts as 0.

## Cause

A sum keeps only the four highest positions that any amount has reached.

## Fix

Open, and not attempted. Lowering the top position after a cancellation would make the sum depend on the order of arrival.

## Cost

None.

## Test

`TestKnownIssueCancelledSumTruncatesSmallAmounts`.
