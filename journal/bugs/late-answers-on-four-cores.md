# `feeddb verify` fails `deadline` on four cores

## Found by

Runs of `feeddb verify --duration 0`.

## Symptom

In two runs of 0.2.0, 126 of 300,738 answers took 20 to 53 ms for a deadline of 10 ms. On a busy host, a run of 0.3.0 had 196 late answers of 151,942.

Over all runs, 0.04 to 0.4% of the answers were late, by up to 0.25 s on a busy host.

## Cause

Not established. The hypervisor withheld processors during each of the eight examples that the last run printed, and the verifier itself was paused during six.

Later runs of 120 to 200 s, on a host that withheld about a tenth of those cores' time:

- Side by side with the seeds 90213 and 90214, 0.2.0 had 83 and 37 violations, and 0.3.0 had 49 and 12, each of 32,000 to 40,000 answers. The cores were 40% idle.
- Four runs of 0.3.0 had a real-time process on each core that woke every millisecond. Its pauses covered the overrun of 903 of 1,459 late queries.
  The others, apart from a few at paused routers, have no such evidence against the host. Waits for a core behind other nodes are likely, but were not traced.

## Fix

Open. No fix has been tried.

## Cost

None so far.

## Test

`TestKnownIssueAnswersAreLateOnFewCores`.
