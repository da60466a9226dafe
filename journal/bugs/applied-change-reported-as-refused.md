# An applied schema change was reported as refused

## Found by

An independent tester of clients (a model).

## Symptom

After one lost response, the clients and the shipped nginx file reported 404, 409 or "nothing was changed" for a change that had been applied.

## Cause

They treated PUT and DELETE as idempotent, and reported the last attempt's response.

## Fix

The clients resend a change only with [its id](late-or-resent-schema-change.md), and once an attempt may have applied they report a success or an unknown outcome. nginx repeats a change only if it has sent no byte of it.

## Cost

A client tries for its whole retry timeout to learn an unknown outcome.

## Test

`TestChangeIsResentOnlyWithItsID` in `client`, `test_change.py` of the Python client, and `TestNginxSendsASchemaChangeToOneRouter` in `packaging`.
