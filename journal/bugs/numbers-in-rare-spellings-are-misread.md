# Numbers in rare spellings were misread

## Found by

An independent tester (a model).

## Symptom

A write set a counter to 0 for `1e-400`. Import read `1.234` as a fraction in a column with `1,5E+03`. `query --filter hour=08,09` was refused.

## Cause

The router checked an integer after rounding it to a float. The pattern for a decimal comma lacked exponents and Unicode signs. Any leading zero counted as a group of thousands.

## Fix

The router compares the significant digits, the pattern has those spellings, and a group needs three digits.

## Cost

None.

## Test

`TestIntegerMustBeExactInDecimal`, `TestDecimalCommaIsObservedInEverySpelling` and `internal/cli/query_test.go`.
