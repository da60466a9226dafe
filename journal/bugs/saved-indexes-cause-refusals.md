# Saved indexes caused `disk_full` for a second

Saved indexes counted as used disk space. The store deletes them once the headroom is below an eighth of their size, but checks that once a second.
A burst of writes that crossed this margin within the second made the node refuse new data until the files were gone.

The node now leaves them out of its use, and subtracts them only from the headroom that it reports to the store. So they are saved and deleted as before.

| A node with 36 MiB of data, 130 MiB of saved indexes and a limit of 400 MiB takes 50 MB at once | Refused batches of 65, in two runs |
|---|---|
| Before | 8 and 5 |
| After | 0 and 0 |

These were real processes, built to save indexes from 1,000 entities on. A first experiment with 90 MB proved nothing: the log, the checkpoint and a compaction reached the limit by themselves.

Test: `TestSavedIndexesCauseNoRefusal`.
