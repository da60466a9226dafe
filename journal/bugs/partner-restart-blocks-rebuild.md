# A partner's restart blocks the rebuild of a dead node

## Found by

A design review by a model, which compared the changelog with the runbook.

## Symptom

A node dies, and one of its partners restarts before the rebuild. The replicas move, but their shards stay stale until the dead node returns or is drained with `--force`.

## Cause

A restarted replica is not synchronized for its pair with the dead node, so that pair is never sealed. The voters are not involved.

## Fix

Open, and no safe fix exists from the disks alone. The two may have acknowledged a write while cut off, and the partner may then have restarted on an image from before it. Every survivor's state equals that after a plain restart.
Version 0.1.0 sealed the pair anyway, and [lost acknowledged writes](../accepted-loss.md). File times reveal some restores, but their absence proves nothing.
That argument covers a reboot or a new container. Within one boot, a record of the log's end on tmpfs could tell the two apart; that is untried.

## Cost

None.

## Test

`TestKnownIssueRestartOfAPartnerBlocksARebuild`.
