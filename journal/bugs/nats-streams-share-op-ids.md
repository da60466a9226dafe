# NATS streams of two servers derived equal op ids

## Found by

An independent tester (a model).

## Symptom

Two views with the same stream name, sequence and millisecond counted once. An id that was not UTF-8 counted on another id.

## Cause

The key of the op id had only the name and the sequence, and `encoding/json` replaces invalid bytes.

## Fix

The key has the stored time in nanoseconds. The consumer's metadata records the last sequence that an earlier version received, and those messages keep their ids. Invalid UTF-8 is rejected.

## Cost

Earlier consumers must be stopped before the first new one starts.

## Test

`TestOpIDsHaveNanosecondsAfterTheLegacySequence` and `TestMalformedMessagesAreRejected`.
