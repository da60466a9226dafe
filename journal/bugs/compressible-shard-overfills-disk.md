# The copy of a compressible shard fills the disk

## Found by

An independent tester of recent fixes (a model).

## Symptom

A node that copied three shards of 64 MiB to a disk of 175 MiB filled it. It kept running for the 30 s of the test.

## Cause

By reading: a download requires twice its compressed size, but the tables are not compressed.

## Fix

Open. Using the uncompressed size is untried.

## Cost

None so far.

## Test

`TestKnownIssueCompressibleShardExceedsItsRequiredSpace`.
