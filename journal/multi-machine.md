# The test on separate machines

## Questions that one machine cannot answer

1. Killing a process keeps the page cache. Does every acknowledged write survive when unsynced data is really dropped, on one node
   and on all at once?
2. Local faults are injected inside feeddb's own transport and clock. Do the guarantees hold when the kernel's TCP meets a real
   partition, a machine disappears without closing its connections, and the system clock is skewed?
3. Does the standard workload pass its gates on a deployment made by `feeddb init`, with TLS, over delayed links?

The smallest cluster that answers them has two servers in each of three regions, a spare and a client.

## Set-up

Seven 2-core virtual machines ran a router and a storage node each, from the output of `feeddb init`, at commit 9a4097b. A 4-core
one was the client. Traffic went through tunnels that use the machines' own cores and add about 2 ms, and the machines' speeds
vary. Each figure is from one run.

## Faults

`feeddb verify --url` recorded 135 s with these faults. Power loss dropped every write that had not been synced.

| From | Fault |
| --- | --- |
| 8 s | Power loss on the schema leader, for 6 s |
| 26 s | Power loss on all servers, for 4 s |
| 46 s | Region c's system clocks jump 500 ms ahead |
| 48 s | Region c is cut off for 32 s. It loses power after 14 s, and restarts while cut off |
| 96 s | A voter's machine is destroyed. 10 s later `feeddb node replace` moves its 128 shards and its vote to the spare, in 7.0 s |

The history has 29,934 acknowledged ops, 1,615 with an unknown outcome, 18,065 reads and 183 accepted schema changes. No check found a
violation. The verifier does not know external faults, so it did not check that only the right shards were named missing or stale,
nor how soon the replicas agreed after the heal.

## Standard workload

`feeddb bench --url --items 200000 --rate 2000 --duration 20s`. Both runs used 2.8 of the 12 server cores, had no wrong answer, and
ended with equal digests and exact counters.

| Network | Good answers | Late | Query p99 | Write p99 by region (limit) |
| --- | --- | --- | --- | --- |
| `near` | 99.93% | 10, up to 70 ms | 20.8 ms | 58, 42, 52 ms (32, 32, 42) |
| `far` | 99.58%; 125 refused, 1 blank | 3, up to 68 ms | 27.1 ms | 99, 100, 148 ms (95, 95, 108) |

Both miss the gates on late answers and write latency, and `far` also those on good answers and blank feeds. All 13 late answers
were late in transit or in the load generator, not in the router. The refusals are suspect: a router shed load while the servers
were on average three-quarters idle, probably because it took network delay for congestion. The [model reproduces that](tail-policies.md#admission-and-pacing).

## Not run

Capacity was not measured across machines, because the tunnels take CPU from the nodes. No question needed 1,000 machines.

## Capacity on separate machines

Pinned cores of one machine share caches, memory bandwidth and a loopback interface. Does the ratio of 4 times the machines to one
([read-replicas.md](read-replicas.md)) hold when each has its own kernel, and calls cross a network with TLS? The smallest cluster that
answers this has twelve servers and a load generator.

Twelve 1-core virtual machines each ran a router and a storage or reader node, with TLS and `near` round trips. `feeddb bench --url --items 200000
--duration 4s` ran on an 8-core machine. No answer was wrong.

| Machines a region | Good answers at each offered rate | Most good answers/s |
| --- | --- | --- |
| 1 | 2,500: 100%; 3,500: 99.4%; 5,000: 87%; 6,500: 0% | 4,280 |
| 1, again | 2,500: 88%; 3,500: 86%; 5,000: 42% | 2,980 |
| 1 storage node and 3 readers | 7,000: 94%; 9,000: 37%; 13,000: 55% | 7,170 |
| The same, again | 3,000: 98%; 5,000: 92%; 7,000: 87%; 9,000: 39% | 6,080 |
| 4 storage nodes | 3,000: 86%; 5,000: 29% | 2,590 |

Readers gave 1.7 to 2.0 times, so **the ratio is not confirmed**. The machines were a poor instrument: in one 5 s sample the
hypervisors took from 0.2% to 43% of each, the network tunnels used about half as much CPU as feeddb, and feeddb never got more than about half of
the cores. The ordering is informative all the same. With spread shards every query waits for the worst machine, and four served less than one.
The storage node with readers used about twice the CPU of a reader, because it sends every write to each of them. Past capacity, latency rose to
seconds instead of queries being refused; the likely cause is that a router cannot see a queue in the network.

## Power loss with the direct-I/O log

At 709afda, a local cluster on one virtual machine lost power twice while 18 connections wrote. After each restart, all three regions
returned every acknowledged increment exactly once: 60,800, then 135,120. That machine keeps unsynced direct writes and tears no block,
so this tests recovery but not a missing fsync of the log, which the simulation covers.

## The second test

The log now uses direct I/O and the merge uses packs, so questions 1 to 3 are open again. The capacity test above left a fourth:
do four times the storage machines serve 3.2 times the good answers when routers and load generators have spare cores on other machines?

The smallest cluster for both has twelve 1-core machines for storage nodes and readers, six 4-core machines that are the routers
of the capacity test and the servers of the others, and three 4-core load generators.

All runs are of b0b1e82, deployed by `feeddb init` with TLS. The tunnels add about 2 ms to every round trip.

### Faults again

`feeddb verify --url` recorded 105 s through the five routers that survive (seed 1538658917).

| From | Fault |
| --- | --- |
| 5 s | Power loss on the schema leader, for 6 s |
| 20 s | Power loss on all servers, for 4 s |
| 34 s | Region c's system clocks jump 500 ms ahead |
| 36 s | Region c is cut off for 32 s. It loses power after 14 s, and restarts while cut off |
| 78 s | A voter's machine is destroyed. 8 s later `feeddb node replace` moves its shards and its vote to a 1-core spare, in 8.2 s |

The history has 39,894 acknowledged op attempts, 3,196 with an unknown outcome, 28,465 reads and 187 accepted schema changes. No check found a violation, and no
surviving server logged an error. Three answers were late; the verifier excuses them, because it does not know when external faults occur. The limits of the first test apply,
and these machines also keep unsynced direct writes.

### Standard workload again

`feeddb bench --url --items 200000 --rate 2000 --duration 15s --warmup 2s`, one run each, on 2.2 and 2.3 of the 24 server cores. No answer was wrong, blank or refused.

| Network | Good answers | Late | Query p99 | Write p99 by region (limit) |
| --- | --- | --- | --- | --- |
| `near` | 100% | 0 | 8.6 ms | 24, 23, 33 ms (32, 32, 42) |
| `far` | 99.97% | **3**, up to 66 ms | 10.8 ms | 90, **103**, **134** ms (96, 95, 105) |

`near` passed every gate. On `far` the three late answers came from one router within 9 ms, and were late in transit. Writes were slow at that moment and two others.

### Capacity again

`feeddb bench --url --generators 3 --items 200000 --duration 2s --warmup 500ms --rate RATES`. Each pair of runs put the storage nodes on other machines.

| Storage machines a region | Most good answers/s | Good at that rate | feeddb's share of a storage node's core; the hypervisor's |
| --- | --- | --- | --- |
| 1 | 5,434; 4,646; 4,963 | 91; 77; 99% | 37 to 39%; 17 to 21% |
| 1 storage node and 3 readers | 20,374; 22,515; 19,729 | 85; 97; 98% | 46 to 49%; 13 to 16% |
| Ratio | **3.7; 4.8; 4.0** | | |

Routers' machines were at most 41% busy, and the first load generator's at most half. The rest of each storage core went to the tunnel.
A ratio above 4 shows that part of a machine's cost does not grow with the load, such as packets and fsyncs at fixed intervals.
Faster machines have less of that, so expect them to be nearer to [pinned cores](read-replicas.md). No run on these machines met the write gate: p99 was 57 ms or more.

Past capacity, routers gave blank answers instead of refusing: 32% were blank and 0.2% refused at 1.2 times one machine's capacity.
The routing model shows the same (31% and 0.7%) once some calls pass a node's queue, as those on an idle lane can. The queued calls then look stalled rather than congested.
A node's mean delay now counts as congestion. On one machine, with three storage nodes on one core and 4,000, 7,000 and 12,000 queries/s, that took blank answers from
17, 56 and 63% (6dbfd4b) to 0.9, 3.1 and 4.2% (eea7ea6), in one run each. It was not repeated on separate machines.

[Later changes to admission](congestion.md) nearly removed those blank answers on one machine. Separate machines were not used again, since the log and the rules of acknowledgement have not changed.

## The full shape

On one machine, 96 storage nodes share 15 cores and one disk, and at first no rate passed the write gate. Only separate machines can answer this:
with 32 storage nodes a region that each have their own cores, kernel, disk and links, what does the peak cost, and does it hold when machines fail?

The smallest cluster for that has 96 storage machines of 2 cores, four routers and two load generators in each region, and a spare.

All figures are from one run of c8e1494, deployed by `feeddb init` with TLS and `near` round trips. Routers had 6 cores. Traffic went through tunnels that use the machines' own cores and add at least 2 ms,
and processors differ by up to two times. 200 million items loaded in 107 s, and 4 million viewers in 109 s. A storage node then used 2.3 GB of memory, 232 bytes an item of it for items, and 2.5 GB of disk.

| Queries/s, with five ops each, for 40 s | Good | Query p50 | feeddb's cores: storage, routers | Tunnels and kernel, further cores | Sent by storage nodes; by routers |
|---|---|---|---|---|---|
| 20,000 | 96.5% | 16 ms | 46.3, 10.5 | 58 | 176; 165 MB/s |
| 42,000 | 93.9% | 24 ms | 46.7, 16.4 | 66 | 331; 321 MB/s |
| 60,000 | 78.6% | 30 ms | 46.9, 20.3 | 67 | 404; 427 MB/s |

No answer was wrong or blank, and every write was acknowledged. **No rate passed the gates**, although the machines were half idle. The bytes between regions were not counted apart.

- **The storage nodes' CPU did not depend on the rate.** It follows rounds, as on one machine.
- **The routers measured a queue delay of 7 to 11 ms** at 42,000, presumably the tunnels' jitter. That is near the target for scattered reads, so 2% of the queries were refused there, and 7% at the peak.
- **Writers were held at their guaranteed share, and waited for seconds.** The share, 600 bytes for each answered query, was about equal to the load, so a backlog never drained.
  It is now 1,000 bytes (f82cca0), and the target for writes rises with the usual delay. Neither was run on separate machines. Where writes were not paced, their median was 50 to 70 ms.
- **Most late answers were late in the load generators,** which stalled for up to a second and opened tens of thousands of connections. The routers' own clocks saw 8 late answers in the three phases.

At 42,000 queries/s, a storage machine lost power for 12 s, and another was destroyed and replaced. Region c's clocks then jumped 500 ms, and it was cut off for 50 s, about half of that under load.
`feeddb verify --url` recorded 185 s of this, with 31,126 acknowledged attempts and 43,681 reads, and found no violation (seed 3568203203). It excuses late answers, of which there were 96.
The benchmark saw 19 blank feeds in the split. The replacement had moved one of its 8 full replicas after a minute, was blocked by the split, and ended by itself after the heal. All digests then agreed.
The benchmark's reading of all 200 million counters was not awaited.
