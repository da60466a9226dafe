# Assigning cores to a local cluster

On 32 cores the launcher gave each of six routers two cores, pinned 96 storage nodes to 15, and left 5 to the load generator. At the peak the routers refused
half of the queries or more while 6 to 9 cores were idle.

All figures are single runs of 8 s at 60,000 queries/s, with 1 million items and 32 nodes a region. The host's steal varied, and the servers changed between the two series, so only large differences mean anything.

## More cores for the routers

| Routers a region; their cores; GOMAXPROCS | Storage cores | Good | Router + storage cores used |
|---|---|---|---|
| 2; 2 each; 2 (the old layout) | 15, pinned | 21%, 39% | 9.4 + 10.6, 9.8 + 11.1 |
| 2; 3 each; 3 | 9, pinned | 3% | 13.0 + 8.5 |
| 2; 3 each; 3 | 9, shared | 24% | 12.2 + 8.8 |
| 3; 2 each; 2 | 9, pinned | 7% | 11.8 + 8.6 |
| 4; 18 shared; 2 | 9, pinned | 3% | 14.3 + 8.7 |
| 1; 6 each; 6 | 9, pinned | 29% | 13.8 + 8.3 |
| 2; all 27; 3 | All 27 | 38% | 10.6 + 10.9 |

I expected storage to need 6 cores, as an earlier run had shown. In that run the routers had been holding back the writes. It needs about 11, so on 9 cores calls time out and writes wait for seconds.
More routers gain nothing, because each has a fixed cost for every node.

## Overlapping cores

| Layout, with two routers a region | Good | Cores used | Stolen cores |
|---|---|---|---|
| The old layout | 11%, 11% | 8.1 + 11.0, 7.8 + 10.1 | 2.3, 3.8 |
| **Two own cores and the storage cores, GOMAXPROCS 3** | **68%**, 15% | 11.6 + 9.5, 9.0 + 10.0 | 0, 6.5 |
| 12 cores that the routers share, GOMAXPROCS 3 | 45% | 10.4 + 9.8 | 2.3 |
| 15 shared, and storage on 12 | 62%, 6% | 13.1 + 10.3, 8.9 + 9.6 | 0, 8.6 |
| Each storage node may also use one router core | 14% | 7.1 + 10.6 | 0.1 |
| Both directions | 43%, 35% | 11.0 + 10.5, 10.2 + 10.6 | 0, 1.6 |

The old layout had no quiet run in this series. Quiet runs a few commits earlier gave it 48 to 50%.

The launcher now uses the second row. With storage on 12 cores, the p99 of `eventual` writes was 1.2 s against 0.2 s. Storage nodes on the routers' cores delay the routers.

The choice has a price below saturation. With `immediate-writes` at 12,000 queries/s, the old layout used 5.1 + 10.7 cores with a write p99 of 66 ms, and the new one, a few commits later, 5.9 + 11.3 with 62 ms.
Another pair of runs suggests that it also adds 5 ms to the median write. Neither was isolated in alternating runs.

## What stands in the way

Six cores are still idle while routers refuse. In every layout, threads wait in run queues beside idle cores: in the best run, 4.8 cores' worth for the routers and 33 for the storage nodes.
Storage nodes wake together, six or seven to a core. Letting them float raised their wait further. Even a router on two cores of its own waited 0.5 s a second while using 1.3.
My unverified guess is that the kernel does not wake a thread on a halted virtual CPU. Keeping those CPUs spinning would test that, but no deployment would do it, so the benchmark must not.
