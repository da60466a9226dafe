# An object's key is taken for the index of an op

## Found by

A tester, who read the change that names a malformed op.

## Symptom

The body `{"ops":{"-5":NaN}}` got a 400 whose `failures` had the index -5. A client that looks up its op by that index fails.

## Cause

The index came from the JSON pointer of the syntax error, which does not tell an array's index from an object's key.

## Fix

An op is named only if `ops` is an array.

## Cost

None. It was never released.

## Test

`TestMalformedObjectOfOpsNamesNoOp`.
