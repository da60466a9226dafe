# A slow reader of a large answer loses its connection

## Found by

An independent tester of recent fixes (a model).

## Symptom

A client that read an answer of 8 MB at 192 KiB/s got 5.5 MB, while other queries got 429. This is a regression of the [eviction of stalled readers](stalled-clients-hold-router-memory.md).

## Cause

Progress is measured by completed writes, and Linux wakes a writer only when about a third of its send buffer is free.

## Fix

While an answer with a reservation is written, a timer wakes the connection's task every 100 ms, and `Flush` tries the socket again. `TCP_NOTSENT_LOWAT` was rejected: the kernel would buffer less, so slow readers could reach the write timeout.

## Cost

Ten timers and system calls a second for each large answer that waits for its client.

## Test

`TestSteadySlowReaderIsNotEvicted`.
