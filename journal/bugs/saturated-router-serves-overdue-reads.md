# A saturated router served overdue reads, and never cleared its backlog

## Found by

The scenario `query-overload`, which gave at most 2% good answers on a 32-core machine, also in the following phase.

## Symptom

With three routers on one core and the load generator on three others, 0.4% of the answers were good at 10,000 queries/s. Nearly all had waited in a router's socket, and writes took 7 s at p99.

## Cause

A router admitted a read of any age while it had under six in progress, which was meant for the reads after a pause.
A saturated router still answered 27 to 43% of its requests that way, though they were far past their deadline. That work kept its backlog, and clients opened more connections, whose handshakes took another 15% of its time.

## Fix

A saturated router refuses every read that has waited over 30 ms. [The measurements](../overload-collapse.md) have what remains.

## Cost

None for a router that is not saturated. One whose sockets keep a wait of over 30 ms without any reads to serve now refuses all of them, also those with long deadlines.

## Test

`TestSaturatedRouterRefusesOverdueReadsWithNoneInProgress`.
