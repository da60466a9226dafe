# The copy of a compressible shard fills the disk

## Found by

An independent tester of recent fixes (a model).

## Symptom

A node that copied three shards of 64 MiB to a disk of 175 MiB filled it. It kept running for the 30 s of the test.

## Cause

By reading: a download requires twice its compressed size, but the tables are not compressed.

## Fix

After a download, `checkTableSpace` sums the decoded records, less the prefixes that their keys share. If they do not fit beside the disk's reserve, the download fails, and copies wait for free space of the snapshot plus that sum.

The check reserves nothing. Only `computeCopyLimit`, which assumes shards of the mean size, bounds concurrent copies.

It does not cover catching up from the peers' logs. A node that restarted on an empty disk of 87 MiB, 3 s after 94 MiB were written, stopped with `no space left on device` in its log, with and without this fix.

## Cost

Each snapshot is read and decompressed once more before its installation. A copy whose tables fit only by using the reserve waits.

## Test

`TestCompressibleShardRequiresSpaceForItsTables`.
