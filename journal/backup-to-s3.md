# Backups to S3

A backup needed a disk as large as the cluster's data, and a second step to copy it away. The aim was that 800 GB is practical, with the guarantees of a directory.
`Create`, `Verify` and `Restore` now use a `location` with three operations: lock, write a file atomically, and open one.

## Library

AWS's SDK, for its chain of credentials and `AWS_ENDPOINT_URL`. With franz-go it adds 9 MB to the binary, and 1.7 ms to a start. Its transfer manager is not used,
because the lock must be checked between an upload's last part and its completion. Its retries count attempts, so requests use the backup's own retry loop, and `--timeout`.

## Overlapping backups

A kernel releases the lock of a dead process, and S3 does not. Only the last design was built.

| Design | Problem |
|---|---|
| A lock object that stays until it is deleted | After a kill, the prefix needs manual repair |
| A name of its own for each attempt's objects | The objects would differ from a directory's files, and a killed attempt would leave up to 800 GB behind |
| A lease with an expiry time | It compares two machines' clocks, and a paused owner can overwrite a finished backup |
| **A lease that others watch for 15 s, and writes that are conditional on a version read before the lock's check** | The next backup after a kill waits 15 s |

One case remains. The manifest's request of an owner that has passed the check is delayed for over 15 s, a successor replaces some shards,
and is then interrupted too. The manifest then exists and does not match. `--verify-only` and `restore` refuse it by its SHA-256 values.

## Measurements

949 MiB in 16 shards. The cluster ran on two cores; the command and SeaweedFS 4.18 shared a third. A client sent 200 feeds a second, each with 100 followed creators. One run a row:

| Target | Parallelism | Time | Command's CPU time | Peak memory | Feeds: median, 99th percentile |
|---|---|---|---|---|---|
| None, before and after | | | | | 2.0, 5.7 ms and 1.9, 4.9 ms |
| S3 | 1 | 40.0 s | 10.4 s | 69 MiB | 1.9, 6.2 ms |
| S3 | 4 | 35.9 and 31.0 s | 9.5 and 8.9 s | 134 MiB | 2.0, 6.5 ms and 1.9, 5.8 ms |
| S3 | 16 | 33.6 s | 9.0 s | 378 MiB | 1.8, 5.9 ms |
| Directory | 4 | 9.9 s | 9.1 s | 68 MiB | 1.9, 6.3 ms |

No answer was incomplete. Parallelism gained little because SeaweedFS needs 23 s of CPU time for the run; with all three cores and no feeds it took 14.7 s.
The command handles about 100 MiB a CPU second, so 800 GB would cost about two CPU hours, or 16 minutes on 8 cores if network and server keep up. That size was not run,
nor was a cluster near its capacity for feeds. What stands in the way of more: chunks are base64 in JSON, and each object is read back once, which doubles the traffic but checks what the server stored.

A wrong guess: I took a 15 s stall at the start of the tests for SeaweedFS's handling of conditional writes. Its log shows that a new server waits that long before it adds volumes.
