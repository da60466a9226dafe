# TLS handshakes sustain a connection storm

## Found by

The benchmark.

## Symptom

After the loss of a region or a restart of the routers, some runs had under 1% good answers. Runs without TLS recovered.

## Cause

The bottleneck is the client's thread, not the router. A handshake costs the client about ten requests. A router answered every ClientHello at once, so the client's responses waited behind
hundreds of handshakes. It then found no idle connection, and dialed for each new request. Routers also computed handshakes for clients that had gone.

## Fix

Flow control for each client host: its next handshake is answered when it has completed the previous one (`handshakeWindow`). The window grows with TCP's round-trip time. A closed connection's handshake is dropped.

Restarts after which answers recovered, in `feeddb bench --items 1000000 --nodes-per-region 3 --rate 5000 --scenario restart-routers` on 32 cores, with the load generator unchanged:

| Window | Recovered |
|---|---|
| Unlimited, 16 or 8 | 0 of 5 |
| 4 | 3 of 7 |
| 2 | 8 of 8. One dipped below 99% again at 2.9 s |
| 1 | 16 of 16, within 0.2 to 0.7 s |

The final design, in five consecutive runs of each scenario with about 40,000 queries. None was left unsent:

| Scenario | Late answers | Seconds to recovery |
|---|---|---|
| `restart-routers` | 624, 877, 118, 986, 108 | 0.3, 0.4, 0.3, 0.4, 0.3, until 99% stay good |
| `lose-region` | 145, 74, 1,651, 122, 70 | 0.1, 0.1, 0.4, 0.1, 0.1, until the last late one |

Removing the routers' throttle changed nothing, nor did dropping the post-quantum key exchange. [Simpler control](../simpler-control.md#connection-storms) lists other remedies that failed.

## Cost

A host opens about 1,000 connections a second to one router. A TCP proxy hides the distance of its clients, so a burst of distant or stalled ones can add up to 0.5 s to a new connection.

That bound was 1 s at first, the clients' whole timeout. An independent tester (a model) found that 30% of the queries then failed at 50 connections a second from 75 ms away. It is still 1 s for a host whose handshakes take under 10 ms each. The table predates this change.

## Test

`TestBusyHostGetsOneHandshakeAtATime`, `TestHandshakeWindowBoundsTheWait`, `TestDistantClientsOfAProxyCompleteHandshakesWithinTheirTimeout` and `TestHandshakesOfClosedConnectionsAreNotComputed`. The storm itself needs the command above.
