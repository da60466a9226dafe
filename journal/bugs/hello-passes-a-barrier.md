# A barrier takes a hello for its peer's positions

## Found by

The simulation, in 4 of the first 1,000 routed seeds once fences used barriers. Counter sets and late ops use the same barriers.

## Cause

A barrier took its targets once the peer had echoed a time after its start. Just after a split the peer still counts this node as unreachable, and sends only a hello,
which has an echo and no positions. The barrier then passed with the positions from before the split.

## Fix

Only the echo of a message with positions counts.

## Test

The planted bug "take a hello for positions" of `TestPlantedRoutingBugsAreCaught -all-bugs`.
