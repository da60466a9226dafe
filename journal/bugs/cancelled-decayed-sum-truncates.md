# A cancelled decayed sum truncates small increments

## Found by

The journal stated it as a limit.

## Symptom

After an increment of 2^62 has been cancelled, one of 1 that is 20 half-lives old counts as 0.

## Cause

A sum keeps only the four highest positions that any amount has reached.

## Fix

None exists in constant space. Replicas must agree in every order of arrival. Take n amounts of widely different magnitudes, and then the negations of all but one.
An exact result needs whichever one remains, so the state must hold all n, and the magnitudes grow without bound over time.
Lowering the top position after a cancellation would make replicas differ. The loss stays within the documented 2⁻⁵⁴ of the largest amount.

Seven positions would shrink the loss, but not remove it. Version 0.2.0 keeps four, so a replica upgraded after an op would lack digits that one upgraded before has, for good.
Only a second sum for the ops of a newer format would converge, at 64 more bytes a counter in memory. That was not built.

More positions were then measured, with a half-life of one hour and a cancelled increment of 2^62:

| Positions | Bytes a sum | Smallest later increment that counts | An increment of 1 after a `set` to 0 reads |
|---|---|---|---|
| 4 | 40 | 2^-6 | 0 |
| 6 | 56 | 2^-42 | 0 |
| 8 | 72 | 2^-78 | 0 |

Six would pass the test, but not help the usual correction, a `set`: the total rounds the sum to an amount before it adds the initial value. After a `set` that cancels 2^30 the increment
read 1, after 2^40 it read 2, and from 2^50 on 0, with any number of positions. An exact `set` would have to carry a whole sum through the op, the store, the index and the top tier. The change was dropped.

Emptying a cancelled sum was tried. The order 2^62, -2^62, 2^-20 then gave 2^-20, but the order 2^62, 2^-20, -2^62 gave 0, so replicas would diverge.

## Cost

None.

## Test

`TestKnownIssueCancelledSumTruncatesSmallAmounts`.
