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
