# The drain of a node that had just died was undone

## Found by

An independent tester (a model).

## Symptom

With `--rebuild-timeout 0`, `node drain --force` within 5 s of the node's death failed, and advised running the same command.

## Cause

A dead node counted as returned after the smaller of 30 s and the rebuild timeout, and its last poll still made it look alive. Any timeout below the lifetime of a poll had that effect.

## Fix

The delay is 30 s if rebuilds are off, and always exceeds the lifetime of a poll.

## Cost

With a rebuild timeout below 5 s, a returning node gets its shards back later.

## Test

`TestLastPollOfKilledNodeDoesNotUndoItsDrain`.
