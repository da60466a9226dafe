# Who applies the scheduling settings

## Problem

The launcher of a local cluster set each node's GOMAXPROCS, timer slack, time slice and scheduling class, and in the benchmark its
nice value. A deployed node got none of them, so the benchmark measured settings that users did not have. Their gains are in
[transport.md](transport.md), [event-loop.md](event-loop.md) and [late-answers.md](late-answers.md). No option below was timed.

## Options

| Option | Result |
|---|---|
| Turn them off in the benchmark | Loses the gains: the timer slack alone saved 16 to 20% on two cores |
| Set them in the systemd unit | One unit serves both roles, which need different values, and containers do not use it |
| The server sets one thread and executes itself again | Works with cgo, but runs the start twice, and an exec from another thread than the first loses the parent-death signal |
| **The server sets all of its threads at start** | Chosen. `syscall.AllThreadsSyscall` sets the timer slack without privileges. It is unavailable with cgo, which releases do not use |

The inputs are the role and a share, CORES/NODES. The launcher passes the share in an environment variable and not in a flag, because
0.1.0 refuses unknown flags. A node cannot read the share from its affinity mask, which it has in common with up to 95 others.

With 102 or 15 nodes on 32 cores the settings equal the launcher's earlier ones; `TestChoosePolicy` pins them.

## Nice values

Only the benchmark used them. Applied always, they would let one compiler starve a local cluster on two cores. They now apply where several
nodes share at least 16 cores, and are off in the benchmark on smaller machines.

## Earlier versions

Without the launcher's settings, each of 96 nodes of 0.1.0 would run with GOMAXPROCS 18, and a ratio to it would credit this version with
a gain that is only configuration. `feeddb bench --server-binary` therefore starts such nodes with the same policy.
