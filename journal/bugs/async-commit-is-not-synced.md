# A node with one processor acknowledged writes that were never synced

## Symptom

Under gVisor, 300 acknowledged increments were 0 after a power failure. On a kernel whose `io_submit` returns EINVAL, the node did not start.

## Cause

The asynchronous commit was one write with `RWF_DSYNC`, and `SyncData` did nothing. gVisor accepts that flag and ignores it.

## Fix

A commit is a write and then an `IOCB_CMD_FDSYNC` request. A request that the kernel does not accept is repeated as the blocking call.
`O_DSYNC` at open would keep the single request, but it is again a flag whose effect the node cannot observe.
Reading the code also showed that an EINTR from `io_getevents` would have stopped the log. It is now retried.

## Cost

One more wakeup for each commit, on nodes with one processor.

## Test

`TestEveryAsyncAppendIsSyncedByARequestOrABlockingCall` in `engine/wal`. The fix was not run under gVisor.

The single request has since returned where the kernel is known to honor the flag: see [node-write-path.md](../node-write-path.md#one-request-for-a-commit).
