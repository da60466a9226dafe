# A minimum version for peers

## Problem

63 files named 0.1.0 or 0.2.0. They held a second handshake that called an old peer back to learn its cluster id, an op format guessed from a bit of the call id,
two further ways to encode ops, counter sets and clearing ops, and gates on a dozen features. Two known issues with lost data, and part of a third, existed only in mixed clusters.

## Decision

A peer must run 0.3.0, the first version that states an identity in its handshake. Disk formats and backups of all versions are still read.
Op format 4 stands for "every member runs 0.4.0". It reuses the leader's check and the transport's refusal, so no call negotiates anything by itself.

The hard case is a catalog below op format 3: the data of an old version after a full stop, or a cluster of 0.3.0 with a member that never came back.

| Option | Result |
|---|---|
| Keep writing the catalog's format | Keeps the old encoders and both known issues. Rejected |
| Refuse writes until the leader has raised the format | An outage for a region that is cut off, or while a leader of 0.3.0 waits for a dead member. Rejected |
| Always write format 3, and refuse old peers in the handshake | A node of 0.3.0 would pass those ops on to a member of 0.2.0, which cannot decode them |
| The same, and a node exits at its start if such a member answers | Chosen. The operator sees the step at the first node, whose data is still untouched. A leader of 0.4.0 raises the format to 3 without asking anyone |

Three gates still read the catalog, because a node of 0.3.0 does: the rule for duplicates without a window, hashed sets, and the start of clearing.
Decoders still accept what 0.3.0 sends below format 3. The bits by which 0.3.0 asks for hidden ops and clock readings are now always set.

## What remains

A member of 0.2.0 that is down while a node of 0.4.0 starts, and returns while the leader still runs 0.3.0, can receive ops of format 3 through a node of 0.3.0. That takes three versions in one cluster.

## Tests

`lab/upgrade` opens the directories and restores the backups of 0.1.0, 0.2.0, 0.3.0, and of 0.3.0 beside a router of 0.1.0. `TestRollingUpgradeLosesNoWrite` upgrades 0.3.0 under load.
`TestPeerWithoutAnIdentityIsRefusedWithTheUpgradeStep` and `TestNodeStopsBesideAMemberBelowTheMinimumVersionUnlessThatIsExcluded` cover the refusals.
