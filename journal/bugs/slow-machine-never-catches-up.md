# A node on a slow machine never caught up

**Seen.** In the [second run at full size](../full-size-2.md), one node of 192 fell behind during the load, and was still 924 s behind three minutes after the last write. Its shards were stale, and the gate `digests` failed.
Its host took 1.6 to 2.8 of its 4 cores, but over one was idle.

**Cause.** Its applies were waiting for a checkpoint, because the write buffer was full. The checkpoint yielded every 200 µs, and on that machine a yield took far longer than the work between two.
In a profile of 4 s the process ran for 0.64 s, of which 0.44 were in the scheduler, and at most 0.12 in the checkpoint's own work. 52 checkpoints had taken 1,682 s.
Suspending the throttle removed its sleeps, but not those yields.

**Fix.** Once no apply has ended for 250 ms while one runs, the process limits its yields for 2 s: one goroutine yields at a time, and the next after four times its duration, from 2 to 20 ms.
Queries on such a node can wait that long for a processor. A merge of packs does not trigger the limit.

A first fix, "Limit yields while an apply waits for a checkpoint", hardly helped. Applies also wait for the builds of the index, and its gap of 5 ms included the yield itself.

| Loading 4 million items on one node a region; one run each, two at a time on nine busy cores | Time |
|---|---|
| Ordinary yields | 45 s |
| Each yield also sleeps for 3 ms | Not done after 170 s |
| With the first fix | Not done after 170 s |
| With this fix | 73 s |

**Test.** `TestSlowYieldsDoNotStarveWorkThatUrgentWorkWaitsFor` checks the limiter on a simulated clock. No run at full size has followed.
