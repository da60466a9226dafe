## Fix

The router also pings a silent node through its partners, and sends the fence through one that gets a reply. [reading-own-writes.md](../reading-own-writes.md) has the options.

## Test

`TestWriteOfCutOffRouterIsInTheOtherRoutersFeed` runs the reproduction on real processes. `TestRouterCutSeeds` cuts routers off in the simulation, and catches the old rule as a planted bug.
