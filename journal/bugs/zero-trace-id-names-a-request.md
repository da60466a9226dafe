# A trace id of zeros named a request

## Found by

An independent tester (a model). It was never released.

## Symptom

A `traceparent` whose trace id is all zeros, which W3C defines as invalid, became the `X-Request-Id` of the response.

## Cause and fix

The pattern checked only for hexadecimal digits. Such an id is now ignored.

## Test

`TestRequestIDIsInTheResponseAndTheSlowQueryLog`.
