# Where the time goes on 32 cores

**This is not at full size.** These runs are on one machine, where [full-size.md](full-size.md) has 2 billion on 216.
[docs/benchmark.md](../docs/benchmark.md#where-the-time-goes) explains the tables that `feeddb bench` prints.

## At the peak, with paced background work

The first of three runs of `feeddb bench --items 10000000 --rate 30000,60000 --warmup 8s --duration 60s` at `54d38d2a`, with 32 storage nodes a region and TLS. These are its 60 s at 60,000 queries/s, and it is the median run. The hypervisor took 0.15 cores.
**87.9% of the answers were good, 10.7% failed, 1.3% were incomplete, and 1,358 were late.** The servers used 22.3 cores, against a limit of about 6 ([roofline.md](roofline.md)). The last two columns are the worst run, with 72.3% good.

| Step, in ms | Limit | Median | Slowest 1% | Worst run: median | Slowest 1% |
|---|---|---|---|---|---|
| Feed: in the load generator | 0 | 1.4 | 7.2 | 2.6 | **51** |
| In the router's socket | 0 | **7.3** | 28 | 9.7 | 28 |
| Until the first call | 0 | 0 | 16 | 0 | 16 |
| Its call in transit | 0.6 | 1.8 | 6.6 | 1.8 | 7.2 |
| The viewer's lookup on its node | 0 | 1.8 | 12 | 1.9 | 14 |
| After the last reply | 0.1 | **8.6** | 30 | 11 | 30 |
| In all, of 4,608 and 4,205 traced | 0.7 | 22 | 46 | 28 | 81 |
| Search: in the router's socket | 0 | 6.9 | 29 | 9.2 | 29 |
| On a node | 0 | 1.8 | 15 | 2.0 | 19 |
| If scattered, of 394 and 230: until half of the replies | 0.6 | 4.1 | 19 | 4.2 | 16 |
| Until 90% of them | 0.6 | 7.7 | 26 | 8.9 | 43 |
| Until the last | 0.6 | **18** | **49** | 22 | 50 |
| In all, of 748 and 570 traced | 0.7 | 22 | 51 | 25 | 79 |
| Write: a node's part | 13 | 29 | 155 | 34 | 231 |
| Its log commit | 0.6 | 1.7 | 28 | 2.1 | 32 |
| `immediate` in region a, in all | 13 | 38 | 225 | 46 | 542 |
| `eventual` in region a, in all | 13 | 138 | 401 | 163 | 559 |

| Cores; in the worst run | Computing | System calls | Waiting in a run queue |
|---|---|---|---|
| 6 routers | 7.3; 7.5 | 2.5; 2.6 | 1.2; 1.2 |
| 96 storage nodes | 9.9; 10.0 | 2.6; 2.6 | 61; 68 |
| Load generator | 3.4; 3.6 | 1.5; 1.7 | 1.1; 1.6 |

The machine had 3.7 cores idle and 0.2 waiting for the disk, and sent 274,000 packets a second. The top tier proved 99% of the feeds and 47% of the searches.
The last reply was slow on its node in 254 scattered queries of 394, slow in transit in 76, and never came in 64. Five nodes accounted for 19% of them.

**What stands in the way.** A median feed waits 16 of its 22 ms for its router, before the call and after the reply. Storage nodes wait for a core five times as long as they run, which sets the tails of searches and writes.
The generator used 4.9 cores, and 5.3 in the worst run, where it has 5 of its own. Its delay there reached 51 ms at p99, which probably explains that run's 146,940 late answers; their causes were not kept.

## At the peak, on a disturbed host

The first of three runs of `feeddb bench --items 10000000 --rate 30000,60000 --warmup 8s --duration 60s` at `b5c2ce10`, with 32 storage nodes a region and TLS. These are its 60 s at 60,000 queries/s. **The hypervisor took 1.2 cores.**
**17.0% of the answers were good, 60% failed, 10% were incomplete, and 45% were late.** The shares overlap. The servers used 21.6 cores. The run's table was the only one kept, and it is the worst of the three: the others gave 45.8%, and 50.5% with no steal.

| Step, in ms | Limit | Median | Slowest 1% |
|---|---|---|---|
| Feed: a call in transit | 0.6 | 2.0 | 28 |
| The viewer's lookup on its node | 0 | 1.8 | 18 |
| After the last reply | 0.1 | **11.6** | 31 |
| In all, of 2,093 traced | 0.7 | 48 | 1,008 |
| Search: in the load generator | 0 | 3.6 | **921** |
| In the router's socket | 0 | **8.3** | 29 |
| On a node | 0 | 2.1 | 21 |
| If scattered, of 81: until half of the replies | 0.6 | 4.9 | 15 |
| Until 90% of them | 0.6 | 15 | 49 |
| Until the last | 0.6 | **39** | 50 |
| In all, of 255 traced | 0.7 | 47 | 943 |
| Write: a node's part | 12.8 | 45 | **1,357** |
| Its log commit | 0.8 | 3.4 | 57 |
| `immediate` in region a, in all | 13.4 | 106 | 3,224 |
| `eventual` in region a, in all | 13.4 | 1,012 | 6,050 |

| Cores | Computing | System calls | Waiting in a run queue |
|---|---|---|---|
| 6 routers | 6.2 | 2.5 | 2.3 |
| 96 storage nodes | 10.0 | 2.9 | 59.9 |
| Load generator | 3.1 | 1.7 | 2.0 |

The machine had 3.8 cores idle and 0.2 waiting for the disk, and sent 278,000 packets a second. The top tier proved 73% of the feeds and 46% of the searches.
The last reply never came in 84 scattered queries of 114, was slow on its node in 20, and slow in transit in 10. Five nodes accounted for 46% of them, and the three nodes named `storage-0` for 35%.

**What stands in the way.** The generator used 4.8 of its 5 cores, and its send delay caused 94% of the late answers, so this table overstates the servers' latency. In the run with no steal it caused a third of 12,526.
That run is the better evidence, and it is worse than the next section's: storage took 13.3 cores instead of 11.2, and at 30,000 queries/s 9.8 instead of 7.9. Version 0.3.0 did better on this host than on that of the earlier runs at 30,000, so this host was not slow in general.
[A comparison on a third machine](viewer-copy.md#its-cost-at-the-peak) confirmed about 1.3 more storage cores, but had 82% good answers. Why this host gave 50.5% is not known.

## At the peak, with frames of queries

One run of `feeddb bench --items 10000000 --rate 60000 --warmup 10s --duration 60s` at `9abd6416`, with 32 storage nodes a region and TLS. The hypervisor took 0.14 cores.
**89.1% of the answers were good, 8.2% were refused, 2.5% were incomplete, and 707 were late.** The servers used 20.0 cores, against a limit of about 6 (0.1 ms a query, by [roofline.md](roofline.md)).
Three runs on another machine gave 75 to 82%.

The last two columns are one run of `slow-machines` at the same commit: 30 s at 12,000 queries/s with 1 million items. It passed every gate, with 99.97% good on 8.4 server cores.

| Step, in ms | Limit | Median | Slowest 1% | Slow machines: median | Slowest 1% |
|---|---|---|---|---|---|
| Feed: in the load generator | 0 | 1.0 | 3.7 | 0.8 | 1.5 |
| In the router's socket | 0 | 2.7 | 25 | 0.5 | 7.8 |
| Waiting for its batch | 0 | 3.2 | 16 | 4.0 | 9.2 |
| Its call in transit | 0.8 | 2.3 | 14 | 2.9 | 11 |
| The viewer's lookup on its node | 0 | 1.5 | 17 | 0.8 | 13 |
| After the last reply | 0.1 | 1.8 | 28 | 0.3 | 11 |
| In all, of 4,461 and 2,348 traced | 0.9 | 18.4 | 47 | 10.5 | 27 |
| Scattered search, of 622 and 411: until half of the replies | 0.8 | 4.3 | 19 | 3.9 | 8.6 |
| Until 90% of them | 0.8 | 7.3 | 29 | 6.4 | 14 |
| Until the last | 0.8 | **15.7** | **48** | 14.5 | 37 |
| Write: a node's part | 12.4 | 27 | **339** | 21 | 63 |
| Its log commit | 0.4 | 1.5 | 30 | 0.6 | 8.2 |
| `immediate` in region a, in all | 13.3 | 28 | 391 | 21 | 48 |
| `eventual` in region a, in all | 13.3 | 152 | 655 | 102 | 140 |

| Cores at the peak; with slow machines | Computing | System calls | Waiting in a run queue |
|---|---|---|---|
| 6 routers | 6.9; 2.0 | 2.0; 0.9 | 1.2; 0.4 |
| 96 storage nodes | 9.0; 3.7 | 2.2; 1.8 | 32.4; 10.2 |
| Load generator | 2.9; 0.8 | 1.2; 0.5 | 0.6; 0.5 |

At the peak the machine had 7.4 cores idle and 0.5 waiting for the disk, and sent 257,000 packets a second. The last reply of a search was slow on its node in 337 cases of 622, slow in transit in 162, and never came in 123.
Five nodes sent 31% of the last replies. They used 0.14 to 0.17 cores and waited 0.49 to 0.67 s a second for one, where the mean node used 0.12 and waited 0.34. With slow machines, five nodes sent 40%.
Ten of 85,146 hides and follows were absent from the next feed at the peak. Those that were traced in smaller runs had all read from another region; these were not traced.

**What stands in the way.** The limit has moved from the routers' sockets to the tail of the storage nodes. Routers take 147 us for an offered query, and use 8.8 of their 12 cores.
The 96 nodes use 11.2 of their 15, and each is pinned to one core with five or six others, so the busiest cores are presumably full while others idle. Their nodes then time out searches and delay writes by hundreds of milliseconds.
Two thirds of the searches still call every node, which is 3.5 of a query's 4.7 calls. Not yet tried: placing nodes on cores by their load, and giving them the routers' spare cores without sharing any.

## At the peak, before that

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

**What stood in the way.** A feed spent four fifths of its time waiting for its router, which took about 260 us for a query and its ops ([read-path-cpu.md](read-path-cpu.md)).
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
