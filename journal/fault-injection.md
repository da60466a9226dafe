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

## The launcher is the parent of every node

`feeddb local restart` could start the node itself, but that node would have no parent to reap it or to stop it. So commands ask the
launcher, over loopback HTTP with a secret from a file that only its owner can read. A Unix socket in the cluster's directory would be
simpler, but its path is limited to about 100 bytes.

## A mistake

The launcher first wrote its topology file by marshalling the shard map's node type. When that type gained fields, the strict reader
refused them and no cluster started. The writer now uses the reader's own entry type, and a fuzz test checks the round trip.
