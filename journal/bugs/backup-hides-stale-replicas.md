# A backup without a region reported only a refused connection

## Found by

An independent tester (a model), on real processes.

## Symptom

With one region down, `backup` failed with `connection refused`, although `--allow-stale` would have worked.

## Cause

It reported the error of the last replica that it had tried, and unreachable replicas are tried last.

## Fix

It reports the refusals of the replicas that answered, and counts the others.

## Cost

None.

## Test

`TestBackupWithoutARegionNamesAllowStale`.
