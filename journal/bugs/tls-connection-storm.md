# TLS handshakes sustain a connection storm

## Found by

The benchmark.

## Symptom

After the loss of a region or a restart of the routers, some runs had under 1% good answers. Runs without TLS recovered.

## Cause

Clients dial again when answers are late. Handshakes wait without a limit for a quarter of the processors, and are computed even if the client has gone.

## Fix

Open. [Simpler control](../simpler-control.md#connection-storms) lists the remedies that failed.

Two more were tried on 32 cores, with `feeddb bench --items 1000000 --nodes-per-region 3 --rate 5000 --duration 8s`. Answers of about 40,000 that were late or never sent during the fault:

| Routers | `lose-region` | `restart-routers` |
|---|---|---|
| Unchanged | 39,864 and 39,803 | 39,157 |
| No throttle on handshakes | 39,538 and 39,836 | 39,064 |
| No post-quantum key exchange | 1,072 | 39,264 |

So the throttle is not the cause. The one good run proves little, since the unchanged code also survives some. In the unchanged restart, the routers used 3.4 cores and the load generator 1.3, while 25 were idle.

## Cost

None so far.

## Test

`TestKnownIssueHandshakesOfClosedConnectionsStayQueued` shows the queue. The storm itself needs `feeddb bench --scenario restart-routers` on a large machine.
