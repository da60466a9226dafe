# Resending part of a batch

**Problem.** A batch sets a caption to A, then to B. The first op fails and the second is acknowledged. Resending the
first gives it a newer timestamp, so A wins, although ops on one entity must apply in order.

| Option | Result |
|---|---|
| Resend only the failed ops | Wrong, as above. Not built |
| Give every op an `op_id` and resend the whole batch | Wrong: the origin discards B as a duplicate, so B keeps its old timestamp. It also stores an identity for every op. Not built |
| Also resend the entity's later ops, unchanged | Right until one of them has an `op_id`, as a `set` with an `increment` must. `TestResendsKeepOrderAndCountOnce` fails with it |
| As before, but follow an op that has an `op_id` with a copy without `op_id` and `increment` | Passes that test's 50 seeds. Chosen, in both clients |

A resend can therefore be twice as large as its batch, so the clients fill only half of the server's limits.

The starting design says that clients resend until acknowledged. That is enough for counters, but not for order.

A client cancels an attempt by closing its connection: see [write-failover.md](write-failover.md#a-paused-router).

Both mechanisms are replaced: [write-order.md](write-order.md) has the histories that they missed.
