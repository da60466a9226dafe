# Timestamps that are ahead refuse all expiring writes

## Found by

An independent tester (a model).

## Symptom

After one write under clocks that were 1 h ahead, both clients got `timeout` everywhere for that hour. One clock 1.5 s ahead, or one `after` token 9.5 s ahead, did the same to plain HTTP clients, and delayed `ttl`.

## Cause

An expiry is compared with the timestamp, but was derived from the wall time. Nodes used their own clock within 2 s of the median, and observed any token up to 10 s ahead, even that of a refused write.

## Fix

Nodes stamp with the cluster time. A token advances timestamps by at most 800 ms, and the router delays a write with a later one. The clients base an expiry on the latest token that the cluster issued, which a refusal supplies. Timestamps that are ahead advance at half the normal rate, so expiries still pass.

Raising `Feeddb-Time` was rejected, since it dates op ids. A second header proved unnecessary.

## Cost

The write after an abandoned one can wait a few hundred milliseconds. A lead takes twice its size to vanish, and `ttl` is late by what remains of it. An idle client then needs a second attempt. The clients of 0.2.0 still fail above a lead of 10 s.

## Test

`TestToleratedSkewRefusesNoExpiry`, `TestTokenAheadDoesNotAffectOtherWrites`, `TestExpiryFromARefusalWorksWhileTimestampsAreAhead`, `TestWriteWaitsInItsRegionForItsToken`, `TestWriteSucceedsWhileTimestampsAreAhead` and `test_expiry_follows_timestamps_that_are_ahead`.
