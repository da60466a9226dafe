# A long integer in a json field failed Python queries

## Found by

An independent tester (a model).

## Symptom

Every query that returned the item raised `TransportError`.

## Cause

`json.loads` refuses an integer of over 4,300 digits.

## Fix

The client returns such an integer as a `Decimal`.

## Cost

That response is parsed twice.

## Test

`test_integer_beyond_the_digit_limit_is_a_decimal`.
