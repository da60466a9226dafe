# A leader of 0.1.0 dropped the default rank profile of an accepted change

## Found by

An independent tester of the operator's tools (a model).

## Symptom

With mixed versions, a PUT that added a second profile got 200, and every query without `rank_profile` then got 400.

## Cause

That leader ignores `default_rank_profile`, and the list of features that wait for the upgrade lacked it.

## Fix

While a node may run 0.1.0, a schema with several profiles and a default, stated or inherited, gets 409.

## Cost

A second profile cannot be added until that upgrade has ended.

## Test

`TestDefaultAmongSeveralProfilesIsRefusedBesideVersion010` in `internal/model/schema`.
