# Stalled clients held a router's memory

## Found by

An independent tester (a model).

## Symptom

Clients that did not read their large answers made a router refuse other queries of that size with 429 for a minute. That includes a short feed whose viewer has large sets.
Unfinished headers, which need no token, were limited only by 65,536 requests of at least 16 KiB each.

## Cause

Only the timeout of 60 s ended either.

## Fix

A refusal for memory ends the responses of which less than 256 KiB was sent in 5 s. Requests that wait for their headers or a short body are limited to 32 for each MiB of the body budget, and the one that has waited longest gets 408.

## Cost

While memory is short, a very slow reader loses its connection. The query that causes the eviction is still refused. Readers that keep making progress keep their memory.

## Test

`TestLargeAnswersStayWithinTheMemoryLimit` and `TestIncompleteRequestsBeyondTheLimitAreEvicted`.
