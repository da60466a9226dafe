# `feeddb verify` fails `deadline` on four cores

## Found by

Runs of `feeddb verify --duration 0`.

## Symptom

In two runs of 0.2.0, 126 of 300,738 answers took 20 to 53 ms for a deadline of 10 ms. On a busy host, a run of 0.3.0 had 196 late answers of 151,942.

## Cause

Not established. The hypervisor withheld processors during each of the eight examples that the last run printed, and the verifier itself was paused during six.

## Fix

Open. No fix has been tried.

## Cost

None so far.

## Test

`TestKnownIssueAnswersAreLateOnFewCores`.
