# A reload accepted a damaged authority, and logged a token

## Found by

An independent tester (a model).

## Symptom

A `ca.pem` whose second certificate lacked a line was reloaded without an error. A token that was written as a key of `token-hashes.yaml` appeared in the log.

## Cause

`AppendCertsFromPEM` skips what it cannot parse, and the error for an unknown key quoted the key.

## Fix

Every certificate in a node's `tls-ca` must parse. The error for an unknown key of the token file names only its line.

## Cost

A node with a damaged `tls-ca` no longer starts.

## Test

`TestDamagedSecondAuthorityIsRefused` and `TestErrorsOfTheTokenFileHoldNoToken`.
