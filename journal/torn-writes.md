# Torn writes in the log

Log version 3 appended frames back to back, so each commit wrote the last 4 KiB block again, with the acknowledged frames in it.
Buffered writeback does the same, and recovery rewrote the last frame in place. A disk that loses power may leave a block that it
was writing unreadable. `TestTornWriteKeepsFsyncedRecords` destroys the blocks of one write: version 3 lost 6 of 6 fsynced records at the
first power loss, and reported no error. A power loss can reach both logs of a pair at once, so the partner is no remedy.

| Option | Writes for a commit | Log bytes for a 100-byte record | |
|---|---|---|---|
| Version 3 | 1 | 116 | Loses records |
| Pad each commit to a block | 1 | 4,096, by count | Not built. The log is kept for an absent replica, and 100 lone writes a second would take 35 GB a day instead of 1 |
| Pad to 512 bytes | 1 | 512, by count | Not built. Most disks rewrite 4 KiB for a sector of 512 |
| No padding, and the incomplete block in two alternating blocks | 2 if the commit crosses a block | 116 | Not built. Nearly every commit under load would wait for two writes |
| **Two alternating tail blocks, and padding when a block completes** | 1 | 139 | |

Padding never exceeds the size of the frame before it, unless that frame crosses a block. `BenchmarkAppend` gives the bytes of log for
records within ±50% of a mean size:

| Mean size | Version 3 | Version 4 |
|---|---|---|
| 100 | 116 | 139 |
| 2,000 | 2,018 | 3,024 |
| 22,000 | 22,044 | 24,022 |

## Recovery

After a failed fsync, Linux marks the unwritten pages clean, so the next process can read a frame that is not on the disk. That was the
reason to rewrite the last frame. But recovery cannot tell that frame from an acknowledged one. Copying it to the new segment would need
an atomic creation of header and copy. Recovery now fsyncs the last segment, evicts it from the page cache and reads what the disk has.

## The simulation

Its disk tore writes at byte boundaries, and only within the written range, so it could not show the loss. It now also destroys a whole
block, and fails the run if that removes an fsynced op from the file. The planted bug "rewrite one tail block" checks this.
