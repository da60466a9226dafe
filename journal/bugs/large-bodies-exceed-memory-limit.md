# Concurrent large writes exceed a small router's memory limit

## Found by

A developer (a model), while testing the budget for answers.

## Symptom

40 concurrent writes of 15 MB took a router with a limit of 512 MiB to 1,279 MiB.

## Cause

The budget for request bodies was 512 MiB, whatever the memory limit.

## Fix

The budget is an eighth of the router's memory limit, from 32 to 512 MiB.

## Cost

A router with under 4 GiB answers 429 at fewer concurrent large bodies.

## Test

`TestBodyBudgetFollowsTheMemoryLimit`.
