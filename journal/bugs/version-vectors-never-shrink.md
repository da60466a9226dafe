# Version vectors never shrink

## Found by

The developers, who documented it as a limit.

## Symptom

Each process that writes to a shard adds about 10 bytes to its vector.

## Cause

Replicas never agree that a stream has ended.

## Fix

Open. It also needs [another way](../limits-of-the-guarantees.md#avoidable-and-not-done) to recognize the stream's entries on an old disk.

## Cost

None so far.

## Test

`TestKnownIssueVersionVectorsKeepEndedStreams`.
