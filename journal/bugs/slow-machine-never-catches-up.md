# A node on a slow machine never caught up

**Seen.** In the [second run at full size](../full-size-2.md), one node of 192 fell behind during the load, and was still 924 s behind three minutes after the last write. Its shards were stale, and the gate `digests` failed.
Its host took 1.6 to 2.8 of its 4 cores, but over one was idle.

**Cause.** Its applies were waiting for a checkpoint, because the write buffer was full. The checkpoint yielded every 200 µs, and on that machine a yield took far longer than the work between two.
In a profile of 4 s the process ran for 0.64 s, of which 0.44 were in the scheduler, and at most 0.12 in the checkpoint's own work. 52 checkpoints had taken 1,682 s.
Suspending the throttle removed its sleeps, but not those yields.

**Fix.** While an apply waits for a checkpoint, the process yields at most once in 5 ms (`concurrency.LimitYields`). Queries on such a node can wait that long for a processor.

**Test.** `TestLimitYieldsDefersAllButOneYieldOfEachGap` checks the limit. The slow yields were not reproduced on one machine, and no run at full size has followed, so the gain is unmeasured.
