# A failed write that was repeated in chunks counted twice, or reversed assignments

## Found by

An independent tester (a model). The exhaustive test found the third symptom.

## Symptom

A failed write that began with an assignment counted an increment twice when it was repeated one op at a time. Repeated in chunks, another ended with its first assignment instead of its last.
After two failures of one call and a resend of the listed ops, the next use of an acknowledged op had no effect.

## Cause

A call with only acknowledged ops gave its assignments new ids, while later chunks kept theirs. It also did not count as the start of a repetition.
A failed repetition kept the outcomes of the first failure.

## Fix

The decision is made for the failed call as a whole, as in 0.2.0. With an increment, no op is renewed. Without one, all are. A whole repetition that fails replaces the failed write.

## Cost

[A reused assignment](reused-assignment-is-taken-for-a-repetition.md) beside an increment has no effect again, as in 0.2.0.
If the listed ops come first, a chunk that starts with the next op is refused even if that op is an assignment: as a repetition it has no effect, and as a new event it can overwrite a later op.

## Test

`TestEveryRepetitionOfUpToFourOps` and `clients/python/tests/test_repeat_model.py`. They exempt one order: a failed call that applied an assignment and refused an earlier one of the same field has reversed the two itself.
