# Strings cut inside an emoji failed the valid ops of a TypeScript writer

## Found by

An independent tester (a model). It was never released.

## Symptom

Of 1,000 ops through one writer, 100 had a caption that `slice` had cut inside a surrogate pair. After 30 s all 1,000 had failed.

## Cause

`JSON.stringify` writes the half as an escape, which is no valid JSON for a router. A router names only the first such op, so each took an attempt, with a backoff of up to 1 s.

## Fix

The client refuses the op before it is queued, as the Go and Python clients do. Python's writer, which does not check the nesting depth, resends without a backoff if only invalid ops failed.

## Test

"a value that JSON would change is refused before anything is sent", and Python's `test_malformed_ops_fail_alone_in_a_writer`.
