# An image was started before the disk was measured

## Found by

Reading the code, after nodes of [the second run at full size](../full-size-2.md) had written images that their disks could not keep.

## Cause

A node measures its disk once it has replayed its log, and until then it reported unlimited room to the store. The pause before the first save counts from the beginning of the start.
After a rebuild of minutes it had long ended, so a save began a second after the store had opened, during the replay. It was abandoned when it reached the data limit.

## Fix

No routine save begins until the disk has been measured.

## Test

`TestNoImageIsStartedThatWouldBeWasted`.
