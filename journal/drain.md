# Stopping a router behind a load balancer

## Problem

A router failed `/readyz` for 600 ms and then closed its listener. By default HAProxy needs three failed checks 2 s apart, so it sent
requests to the closed port for about 5 s more. One graceful stop lost 37 of 188 queries.

## Options

Only the last was built.

| Option | Weakness |
|---|---|
| A fixed 8 s | Too short for slower checks, and it slows every restart of a cluster without a load balancer |
| Stop once requests cease | A gap in light traffic looks the same. nginx has no health checks, so its requests never cease |
| Measure each checker's interval | It needs several checks first, does not reveal the failure count, and two checkers on one address look like a faster one |
| While health checks arrive, wait 8 s and then until requests have ceased for 2 s, up to 45 s | Checks slower than HAProxy's need `drain-time` if requests are over 2 s apart, or if they are over 15 s apart themselves. One manual request for `/readyz` can delay a stop by 15 s |

feeddb's clients request `/readyz` too. They are recognized by their `Content-Type` header, which those of 0.1.0 also send and health checks do not.

The old drain closed each connection after its response. For 8 s that would be a TLS handshake for every request, so connections now stay open until `drain-time` has passed.

## Result

`go test ./packaging` stops a node under queries that nobody repeats. None fails behind default HAProxy, the shipped HAProxy file or the shipped
nginx file. With a `drain-time` of 0 the test fails behind default HAProxy. The shipped file then still passes, because it retries a refused connection at another router.
