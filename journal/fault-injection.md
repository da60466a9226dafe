# Fault injection and the local launcher

## Problem

A fault command must be in force on every node when it returns, survive restarts, work without root on Linux and macOS, and be
unreachable in a deployment. The rejected options below were judged on these requirements; they were not built.

| Option | Verdict |
|---|---|
| Network namespaces with netem and a firewall | The most realistic, but needs root and Linux |
| A proxy process on each link | Doubles the system calls and wakeups of every call, which is most of its cost ([transport.md](transport.md)) |
| An HTTP endpoint on each node | A paused node cannot confirm, a restarted node has a window without its faults, and 768 nodes take 768 requests |
| A file that nodes poll | Not in force on return, and idle nodes keep waking |
| **A file, and a memory-mapped counter that the writer increments** | One atomic load per message. Paused and restarting nodes need no special case, and no socket accepts faults |

## Partitions hold messages

Dropping single messages from a connection that stays open is something TCP never does, and it would hide the dangerous case:
a request that arrives after its sender has given up. So a partition holds messages, and the transport's ordinary detection of
silent peers closes the connection. A node does not see a socket closed on the far side of a partition either.

## The loss model against real TCP

With 5% injected loss a busy connection is stalled nearly all the time, and we suspected the model. **The suspicion was wrong.**
The comparison sends 2,800-byte calls at random times over one loopback connection and echoes them, on Linux 7.3 with BBR. As root:

```sh
go test -c -o fault.test ./internal/fault
ip netns add loss
ip -n loss link set lo up mtu 1500 gso_max_segs 1
ip netns exec loss nft 'add table inet loss; add chain inet loss input { type filter hook input priority 0; };
  add rule inet loss input numgen random mod 100 < 5 drop'
ip netns exec loss ./fault.test -test.run NoMilder -test.v -test.parallel 4 -calibrate 20s
ip netns del loss
```

Calls that take over 50 ms, in single runs of 15 or 20 s:

| Calls a second | Model (three runs) | TCP, MTU 1,500 | TCP, MTU 65,536 | TCP, MTU 1,500, 20 ms minimum timers |
|---|---|---|---|---|
| 30 | 4 to 11% | 3% | 5% | 1% |
| 300 | 20 to 33% | 33% | 23% | 2% |
| 1,000 | 58 to 64% | 75% | 41% | 5% |
| 3,300 | 96 to 99% | 95% | 56% | 24% |

The model is unchanged. The last column sets `TCP_RTO_MIN_US` and `TCP_DELACK_MAX_US`. That helps but does not suffice, and needs a
recent kernel, so feeddb uses [several connections](tail-policies.md#lanes) instead. The model ignores the congestion window, which
also limits the throughput of a lossy link between regions.

## The launcher is the parent of every node

`feeddb local restart` could start the node itself, but that node would have no parent to reap it or to stop it. So commands ask the
launcher, over loopback HTTP with a secret from a file that only its owner can read. A Unix socket in the cluster's directory would be
simpler, but its path is limited to about 100 bytes.

## A mistake

The launcher first wrote its topology file by marshalling the shard map's node type. When that type gained fields, the strict reader
refused them and no cluster started. The writer now uses the reader's own entry type, and a fuzz test checks the round trip.
