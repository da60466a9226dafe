# Where the time goes on 32 cores

**This is not at full size.** It has 1 million items on one machine, where [full-size.md](full-size.md) has 2 billion on 216.
It is from the middle of the work on 0.4.0, when no run passed the gates at the peak. [docs/benchmark.md](../docs/benchmark.md#where-the-time-goes) explains the tables that `feeddb bench` prints.

One run of 8 s of each workload, with 32 storage nodes a region and TLS, on a host with no steal. Only the rows below were kept, so the steps inside the router and the order of the replies are missing.

| | Standard, 60,000 queries/s | `immediate-writes`, 12,000 queries/s |
|---|---|---|
| [Layout](core-assignment.md) | Routers may take a third core | Two cores a router |
| Good answers | 67.9%, and 31% refused | 100% |
| Query p50; p99 | 18; 80 ms | 8.7; 17 ms |
| Write p99 in the worst region | 135 ms `immediate`, 221 ms `eventual` | 66 ms |
| Server cores, against a limit of about 6 and 1.2 (0.1 ms a query, by [roofline.md](roofline.md)) | 21.1 | 15.8 |
| Routers: computing; system calls; run queue | 8.9; 2.7; 4.8 | 3.7; 1.4; 1.2 |
| Storage nodes: the same | 6.9; 2.4; 33 | 6.2; 4.3; 30 |
| Load generator: the same | 2.6; 1.4; 0.7 | 0.7; 0.3; 0.3 |
| Machine: busy; waiting for the disk; idle | 25.5; 0.3; 5.8 | 18.4; 1.2; 11.8 |
| Packets a second | 253,000 | 203,000 |

At the peak 7,166 answers were late.

| Where | Late answers |
|---|---|
| In the router's socket | 6,649 |
| In the router | 207 |
| In the load generator | 298 |
| In the network | 12 |

So the routers lack processors, and their queries wait unread. Storage nodes wait for a core three times as long as they run, because they wake together on few cores.
A fifth of the rate still costs three quarters of the CPU when its writes are `immediate`: that cost follows rounds and nodes, not requests.
