# A long split filled the disks, and the storage nodes exited together

## Found by

A model that ran the 10-minute split of the benchmark on one 32 GiB disk.

## Symptom

Seven of nine storage nodes exited within 45 s, so queries stopped too.

## Cause

Admission judged an op by what it adds to the data. A signal on an existing entity adds almost nothing there, but the log keeps it for as long as a replica is away, and a failed write of the log stops the node.

## Fix

While a replica that needs the log is unreachable, a node refuses every op with `disk_full` once its free space is below twice its log and packs. That leaves room for the writes of two other sides. With no absent replica, it refuses all but deletes and purges once the file system is down to its reserve.

Each node counts the whole free space as its own. Nodes that share a disk therefore survive the split, but need `disk-limit-mib` to be sure of room for the merge. So does a side that writes far less than the others.

## Cost

Writes stop when the log of a split has taken a third of the free space.

## Test

`TestSignalsAreRefusedBeforeTheLogFillsTheDisk` in `internal/storagenode`.
