# A node in a shared cgroup found almost no memory

## Symptom

With mock files for a cgroup of 64 GiB, of which other processes used 50, a new node computed a limit of 11 MiB and refused the first schema.
`memory.high` and version 1's `hierarchical_memory_limit` were ignored, and without `RssAnon` the use read 0.

## Cause

A cgroup's limit was divided in proportion to use, so a process could grow only while the whole group was below 75%.

## Fix

A node may use what the others leave. With that rule alone, 96 nodes in one container would stop taking signals only at 99.9% of its limit,
since each counts the same free memory. So the division by use remains for a cgroup that is 95% full. The other limits are read, and `VmRSS` replaces a missing `RssAnon`.

## Cost

Several nodes in one cgroup fill it to 95% before they refuse new data, instead of 75%. `memory-limit-mib` gives each a fixed part.

## Test

`TestUsageFollowsTheLowestLimit` in `base/resourceusage`.
