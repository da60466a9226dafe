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

## Resuming within a second

With a paused origin on `far`, a mixed batch paid for three steps: 450 ms of silence, 250 ms for the failover of its increments, and 250 ms for the
client's resend of the rest. Such a call now ends as `unknown` without the failover. In three alternating runs the slowest write went from
1,135, 1,008 and 1,009 ms to 799, 786 and 807 ms.

One write of 1,060 ms in `lose-region` did not recur in eleven runs, four of them on the old code, whose slowest writes took 107 to 288 ms.
Our guess is a retransmitted SYN to a router that was being killed.

## A paused router

The same history holds with the router in place of the origin: the request waits in the router's socket, the client times out,
resends elsewhere and writes a newer value, and the router resumes. A probe lost the newer value 20 times of 20.

| Option | Result |
|---|---|
| Clients give every op an `op_id` | Does nothing for plain HTTP callers or for an op that is not resent, and stores an identity for every op. Not built |
| Clients send a wall-clock deadline | Needs synchronized clocks, and plain callers do not send it. Not built |
| Refuse if the client has closed the connection | Built. Alone it misses a large request, whose FIN waits behind unsent data, and a caller that leaves the connection open |
| Refuse every request that is over 400 ms old | Also refuses batches that a busy router parsed slowly while their client waited. Not built |
| Refuse a request that spent over 400 ms in a pause of the router | Built. Alone it misses short timeouts, and a pause of the whole machine, after which retransmitted data has new timestamps |

Both built rules apply before the first call and before each failover. The kernel's receive timestamp (`SO_TIMESTAMPNS`) comes with
the read, so a request that arrives just after the pause is accepted. `TCP_INFO`'s time of the last received data would not do: reading
a large request opens the window, and the rest then arrives after the pause.

The router can also stop between its check and its send. A call therefore carries a time taken before the check, and the origin's 400 ms
count from it. The price is that a client that half-closes its connection after the request is refused.

Neither rule sees a delay before the router. [write-order.md](write-order.md) replaces them for writes that have an expiry.
