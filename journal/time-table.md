# Where the time goes on 32 cores

**This is not at full size.** These runs are on one machine, where [full-size.md](full-size.md) has 2 billion on 216.
[docs/benchmark.md](../docs/benchmark.md#where-the-time-goes) explains the tables that `feeddb bench` prints.

## At the peak, after the work on 0.4.0

One run of `feeddb bench --items 10000000 --rate 60000 --warmup 10s --duration 60s` at `196a6b2`, with 32 storage nodes a region and TLS. The hypervisor took 0.5 cores.
**47.9% of the answers were good, 50% were refused, and 2.9% were late.** The servers used 22.8 cores, against a limit of about 6 (0.1 ms a query, by [roofline.md](roofline.md)).
Three runs of 20 s on another machine gave 68 to 80%. Whether the machine or the length makes that difference was not separated.

| Step, in ms | Limit | Median | Slowest 1% |
|---|---|---|---|
| Feed: in the load generator | 0 | 1.3 | 12 |
| In the router's socket | 0 | **8.2** | 30 |
| Its call in transit | 0.6 | 1.8 | 18 |
| The viewer's lookup on its node | 0 | 1.4 | 18 |
| After the last reply | 0.1 | **11.5** | 36 |
| In all, of 2,779 traced | 0.7 | 23.7 | 54 |
| Scattered search, of only 23: until half of the replies | 0.6 | 3.6 | 10 |
| Until 90% of them | 0.6 | 8.4 | 53 |
| Until the last | 0.6 | 17.8 | 53 |
| Write: a node's part | 12.9 | 42 | 175 |
| Its log commit | 0.9 | 3.3 | 38 |
| `immediate` in region a, in all | 13.5 | 52 | 173 |
| `eventual` in region a, in all | 13.5 | 167 | 491 |

| Cores | Computing | System calls | Waiting in a run queue |
|---|---|---|---|
| 6 routers | 7.9 | 2.6 | 6.0 |
| 96 storage nodes | 9.1 | 3.2 | 57.6 |
| Load generator | 3.1 | 1.6 | 1.5 |

The machine had 3.7 cores idle and 0.2 waiting for the disk, and sent 256,000 packets a second. Of 105,602 late answers, 90,067 were late in a router's socket, 12,611 in the generator and 2,414 in a router.
The last reply of a search was slow on its node in 17 of 23 cases, and no node stood out. Six of 50,855 hides and follows were absent from the next feed, presumably because a hedge or the write had left the region; they were not traced.

**What stands in the way.** A feed spends four fifths of its time waiting for its router, which takes about 260 us for a query and its ops ([read-path-cpu.md](read-path-cpu.md)).
The peak therefore needs over 15 router cores, beside 10 to 12 for storage and 4.5 for the generator, which is the whole machine. Each has to get less to do: the target of 20 server cores needs routers at about 170 us.
Storage nodes wait for a core five times as long as they run, and an `immediate` write passes seven such waits, which is why it misses its gate first.

## In the middle of that work

One run of 8 s of each workload, with 1 million items, 32 storage nodes a region and TLS, on a host with no steal. Only the rows below were kept, so the steps inside the router and the order of the replies are missing.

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
