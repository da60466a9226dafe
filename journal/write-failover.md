# Which ops a router may send to a second origin

The starting design says that a router sends an op to the nearest live replica, and that resending is safe because
increments are deduplicated. That holds only for increments. This history, found by reasoning, loses an acknowledged write:

1. `x = 1` goes to a node that is paused, and waits in its socket.
2. The router sends it to another replica, which acknowledges it.
3. The client writes `x = 2`, which is acknowledged.
4. The first node resumes, reads `x = 1`, and stamps it with the current time. It wins everywhere.

| Option | Result |
|---|---|
| Fail over every op | The history above, with no `unknown` outcome to warn the client |
| Fail over nothing after an unknown outcome | Safe for the router, but the client's resend has the same history, and views fail needlessly |
| Stamp ops in the router | A router's clock could then freeze a register, and a resend through another router gets a new stamp anyway |
| Chosen: both rules below | |

If the origin is silent, the router resends only ops that consist of increments. If it replies, its timestamp bounds any
copy that it logged, so refused and unknown ops fail over, unless that could reorder the ops of one entity.

An origin refuses a request that was queued for over 400 ms (`storageapi.MaxWriteDelay`), and a router waits longer than that
before it gives up on a silent node. The transport measures the delay from the sender's monotonic clock against the
connection's lowest transit time, so it needs no synchronized clocks. The same measurement lets a resumed node drop expired queries.

One case remains. An origin can stamp an op and stop before shipping it. If its clock is ahead, that copy can outrank a
write made within the skew. The client was told `unknown` for that op, and it has no token for it.
