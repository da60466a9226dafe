# A resend undid a later write after a clock step was undone in a split

## Found by

An independent tester (a model).

## Symptom

All clocks were 60 s slow when a split began, and were then corrected. A resend to the other side overwrote a later write.

## Cause

The floor converted the age of a proof with the corrected time, so it passed the timestamps that the slow time had issued.

## Fix

A proof from before a step forward is converted with the time before that step.

## Cost

Floors are older until the next proof.

## Test

`TestResendAfterUndoneClockStepKeepsOrder`.
