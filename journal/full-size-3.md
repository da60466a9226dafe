# The main job at full size, on the final design of 0.4.0

**Questions for 222 machines with a twentieth of the data.** At the peak, what do clients see when a storage machine and a router lose power, and when a machine is destroyed and rebuilt?
After a region is cut off for ten minutes with 500 ms of skew, how long do 64 nodes a region take to agree, against the promised 30 s? Do six routers a region serve the peak better than four?
Only separate machines lose unsynced writes and have their own clocks and networks, and the merge's tail depends on the width.

**Questions at full size.** With 2 billion items, what share of five minutes at the peak is good, and what gives way at higher rates? What do autocomplete and personalised pages cost at that width?
Does the slow node of [the previous run](full-size-2.md) now catch up?

## Method

Each region had 64 storage machines and 6 routers of 6 cores, with TLS and `near` round trips, and 12 load generators had 7 cores each. All were shared virtual machines, whose tunnels add 2 ms to a round trip and use their cores.
The servers were unchanged builds. The generators' build had one more file, which ran the phases below without a gap, each with its own rate and length. Every figure is from one run.

## Faults at the peak, with 100 million items

Commit `873b714b`, storage machines of 2 cores, 2 million viewers, 60,000 queries/s and 300,000 ops/s. Latencies are in ms, and those of writes are the p99 in the worst region.

| Phase | Seconds | Good | Incomplete | Refused or failed | Over 60 ms | Query p50; p99 | `immediate`; `eventual` | Cores: routers; storage |
|---|---|---|---|---|---|---|---|---|
| No fault | 40 | **99.24%** | 0.22% | 0.02% | 0.24% | 20; 47 | 80; 199 | 16.7; 48.6 |
| A storage machine and a router of one region lose power for 20 s | 60 | 98.99% | 0.36% | 0.06% | 0.21% | 20; 49 | 74; 241 | 16.6; 47.6 |
| A storage machine is destroyed, and an empty one starts 48 s later | 130 | 99.04% | 0.36% | 0.03% | 0.21% | 20; 49 | 103; 204 | 16.4; 47.4 |
| Region c is cut off, with its clocks 500 ms ahead | 605 | Stale, as promised | 0.66% | 0.07% | 0.16% | 21; 49 | 107; 241 | 20.5; 49.1 |
| The merge, with queries and no writes | 40 | 59%, the rest mostly stale | 1.7% | 0.21% | 0.77% | 21; 58 | | 17.6; 58.8 |

- **Six routers a region gave 99% where four had given 68%.** The hosts were also quieter: a router lost 0.3 to 0.5 of its 6 cores, and two of four had lost 1.8 to 3.6. One run does not separate the two.
- The power loss dropped all unsynced writes of those machines. The storage node served again 7 to 12 s after its start, and the router had its top tier within 6 s. Writes that the router held waited for the generator's timeout of 20 s.
- The empty machine served its four shards, with 1.6 million entities, 24 to 29 s after its start.
- The split left 181 million acknowledged ops to merge. **No shard was stale 16.9 s after the heal, and the first comparison of digests, which began then, returned them equal at 23.9 s.** The promise is 30 s.
  The routers needed 3.3 s of that to reach the other side again. After 10.6 s, 143 of the 192 nodes still had a stale shard, and after 15.6 s two had.
- No answer was wrong or blank. Afterwards 111 million reads of items had exact counters, and 7,200 queries equalled brute force.
- **Two feeds of 354,000 lacked their viewer's acknowledged `immediate` write, unmarked.** One was in a region without a fault, which points to a slow lookup that was repeated in another region.

## Two billion items

Commit `54d38d2a`, storage machines of 4 cores and 16 GB, and generators of 6 cores. Captions were fuzzy throughout, which costs a storage node 1.2 GB.
**Only 20 of the 40 million viewers were queried,** because [the load](#loading) had to end early. Each viewer copy was on a second volume, except on the machine that lost power.

| Phase | Seconds | Good | Incomplete | Refused or failed | Over 60 ms | Query p50; p99 | `immediate`; `eventual` | Cores: routers; storage |
|---|---|---|---|---|---|---|---|---|
| **The peak** | 300 | **86.0%** | 3.8% | 0.6% | 8.4% | 25; 294 | 322; 437 | 20.9; 108.4 |
| The same; a storage machine and a router lose power for 15 s | 110 | 86.2% | 2.6% | 0.4% | 10.0% | 24; 437 | 433; 550 | 19.8; 124.8 |
| 90,000 queries/s and five ops each | 20 | 74.0% | 8.0% | 3.3% | 13.9% | 33; 907 | 629; 811 | 27.4; 130.1 |
| 120,000 | 20 | 58.9% | 10.7% | 11.7% | 19.6% | 41; 1,369 | 1,064; 1,445 | 31.9; 143.2 |
| 6,000 searches/s alone | 12 | 94.6% | 1.4% | 0.1% | 3.1% | 28; 85 | | 6.8; 40.6 |
| 6,000 autocompletes/s alone | 15 | 81.7% | 9.6% | 1.4% | 7.1% | 38; 129 | | 8.6; 69.2 |

The peak had been 61% good on 117 cores in 0.3.0, and 56 to 65% on 105 to 109 in [the previous run](full-size-2.md), both with four routers a region and all viewers. It now takes **129 cores, against a limit of 12 and a target of 40**, and refuses almost nothing.
The top tier proved 98.7% of the feeds, 30% of the searches and 2% of the autocompletes. Personalised pages were not run: these machines cannot hold 2 billion vectors, and no time was left for fewer.

No answer was wrong, and one feed of 14 million at the peak was blank. None of 607,000 `immediate` writes at the peak was absent from its viewer's next feed.
Afterwards the digests agreed, also those of the slowest machine, 136 million reads of items had exact counters, and 7,440 queries equalled brute force.
The machine that lost power served again 102 to 112 s after its start. Only its log was on the volume that dropped unsynced writes. It had deleted its saved indexes for lack of disk, so it rebuilt them.

### Time against the limit

Medians and the slowest 1% in ms, over the five minutes at the peak. The limit is the fastest round trips that were seen, and 0.1 ms of work.

| Step | Limit | Feed | Search |
|---|---|---|---|
| In the generator | 0 | 0.7; 80 | 0.8; 83 |
| To the router and back | 1.1 | 3.7; **188** | 3.6; **181** |
| In the router's socket | 0 | 1.0; 11 | 0.9; 11 |
| Waiting for its batch | 0 | 6.5; 17 | 6.4; 17 |
| A call in transit | 2.7 | 5.4; 18 | 6.0; 25 |
| On its node | 0 | 2.2; 13 | 1.9; 12 |
| Until half of the replies | 2.7 | | 7.8; 33 |
| Until 90% | 2.7 | | 13.9; 42 |
| Until the last | 2.7 | | **28.9**; 49 |
| After the last | 0.1 | 0.7; 16 | 0.6; 10 |
| **In all** | 3.9 | 23.6; 290 | 40.0; 291 |

A node's part of a write took 26 ms, and 108 in the slowest 1%, of which its log commit took 0.4 and 13.

| Mean cores of one machine | Computing | System calls | Tunnel and kernel | Disk wait | Taken by the host | Idle | Threads waiting for a core |
|---|---|---|---|---|---|---|---|
| Storage, 4 cores | 0.43 | 0.14 | 0.35 | 0.03 | 0.32 | 2.74 | 0.19 |
| Router, 6 cores | 0.87 | 0.29 | 1.26 | 0 | 0.82 | 2.73 | 0.53 |

**Why the last ones were last.** Of 4,045 traced scatters, the last reply was slow in transit in 2,303, replaced or missing in 1,259, and slow on its node in 483. None had more work.
One node was last in 32% of all, nearly always in transit, although its host took only 0.45 of its cores. Two others of the five had lost 2.5 and 2.8 of their 4 cores.

**The late answers.** Of 1.5 million, 84% passed 60 ms between the generator's socket and the router's, 11% inside a generator, 4% as a hedge at a second router, and 0.3% in a router or its socket.
Five routers had lost 1.7 to 2.5 of their 6 cores. Over the whole run, three generators lost 1,100 to 1,300 core-seconds each, and the others 12 to 480. Which of these delayed a particular answer was not recorded.

**What gives way at higher rates** is first the way from the clients, and the generators themselves: their slowest 1% of sends were 0.5 s late at 90,000 queries/s. At 120,000 the routers also refused or failed a tenth.
The mean storage machine was still 61% idle then, and the mean router 32%. So this run does not show feeddb's own limit, nor three times the peak.

**Where a storage node's CPU goes,** in three profiles at 90,000 queries/s: 30% in searching the index, 15% in reading viewers' lists, 10% in logging and applying writes, 9% in the scheduler and 8% in writing to sockets. The rest is flat.

### Loading

The items took 876 s, and 23 million viewers about 620 s. The load goes at the pace of the slowest machine.
One machine lost half of its processor time to its host. Its node grew to 10.7 GiB while the others had 9.3, deleted its viewer copy, and refused new entities, which stopped the load for two minutes.
Its indexes were 0.25 GiB larger and its Go heap 0.25; the rest was not found. It was restarted, and then had 9.8 GiB. The generators were restarted too, and rebuilt their history without sending it again.

## What stands in the way

- **The way between clients and routers on shared machines.** It held 84% of the late answers here. With quieter hosts and little data, the same width was 99.2% good.
- **Searches wait for the last of 64 machines,** after up to 16 ms in a batch. Shorter batches would leave more time for hedges, and cost more wakeups.
- **40 cores need far fewer calls.** Seven in ten searches call every node, so a query makes 10.5 calls on average. The storage nodes took 48 cores even with a twentieth of the data.
