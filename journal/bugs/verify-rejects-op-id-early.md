# `feeddb verify` fails `write_availability` with `op_id_early`

## Found by

Four runs of `feeddb verify --duration 150s`, on eight cores each.

## Symptom

Each had 69 to 95 such violations in 5,165 to 6,351 checked writes. No safety check failed, so the tests passed.

## Cause

The verifier dates some op ids 5 minutes ahead, and each of its ops incremented a counter with a half-life of 5 s. Version 0.2.0 counted those 2⁶⁰ times, which the verifier expected. [Now they are refused](early-op-id-inflates-decayed-counter.md).

## Fix

Those ops no longer increment the decayed counter. They must still be acknowledged and ordered, so no check has an exemption. The new safety check `refusal_cause` fails for any such refusal, however busy the machine is.

## Cost

None.

## Test

`TestGuaranteesHoldUnderFaults`, and the case "a valid op is refused as early" of `TestEachHistoryViolatesExactlyItsCheck`.
