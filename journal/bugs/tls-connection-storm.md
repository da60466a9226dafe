# TLS handshakes sustain a connection storm

## Found by

The benchmark.

## Symptom

After the loss of a region or a restart of the routers, some runs had under 1% good answers. Runs without TLS recovered.

## Cause

Clients dial again when answers are late. Handshakes wait without a limit for a quarter of the processors, and are computed even if the client has gone.

## Fix

Open. [Simpler control](../simpler-control.md#connection-storms) lists the remedies that failed.

## Cost

None so far.

## Test

`TestKnownIssueHandshakesOfClosedConnectionsStayQueued` shows the queue. The storm itself needs `feeddb bench --scenario restart-routers` on a large machine.
