# Making the replication protocol readable

The protocol was the hardest code and the hardest to read. A replica's state was implied by three flags. `Machine` had about 50 fields that any
method could change. Its only tests of the whole were random seeds, and its page was 4,900 words of rules. None of the changes below may alter a message.

## The method: equal digests

`-digests` prints a hash of every message and its time, and the event counts, for each seed. The 300 seeds of `TestSeeds` and the 300 of
`TestRoutedSeeds` were compared after each step, and were equal each time. A comparison takes 18 s on three cores.

`BenchmarkLiveWrite`, alternately on three shared cores, gave 8.0, 10.8 and 11.3 µs of CPU an op before, and 8.9, 10.6 and 12.1 after. That only excludes a large loss.

## Invariants

`CheckInvariants` runs after each input and after each `Drain`. It raises the CPU time of those 600 seeds from 36 to 46 s. Production never calls it.

It found no bug in 4,600 seeds. Nine planted bugs violate an invariant. That created a problem: "date a status by its receipt" now
failed at its first message, and no longer showed that the freshness checker works. So the bugs that must break a guarantee are compiled without the call.

| Option | Result |
|---|---|
| Assertions at each assignment, under the build tag `invariants` | Not built. Most invariants relate several fields and are false in the middle of an input |
| One check of the whole state between inputs | Chosen. It keeps no history, so it does not check that a value never decreases |

One planted bug of `-all-bugs`, "reclaim on a timer", survived 5,000 seeds, both before and after these changes, and 2,000 seeds with counter sets.
A replica with an old proof holds back the promises for 10 minutes, and no random run lasts that long. A scripted run of 11 minutes now catches it.

## Counter sets in random runs

No random seed had a counter `set`. Seeds from 2,000,000,000 add them. The first 600 gave 23 failures, and none was a bug in the product:

| Failure | Cause | Change |
|---|---|---|
| A wrong total, once | Two copies of a set had one timestamp, because their token was ahead of both origins. The checker broke the tie by origin, and the product by floor and value | The checker |
| `overloaded` under a single fault, 22 times | A set's barrier gets a third of the timeout. The simulation's timeout is 1 s, and a dead peer is silent only after 800 ms | First an exception for 1 s after a fault, which still left 11 failures in 4,000 seeds, during moves and heals. Then a router's 3 s |
| Then `timeout`, until the run stopped at 20 failures | Without an expiry, a write that has waited 400 ms is refused | Sets carry an expiry, as those of feeddb's clients do, and need no exception |

So a set that has a recent token and no expiry can be refused by its replica in the first 800 ms after another full replica dies. It is not logged, and can be sent again.

## Traces

The scripts run in the simulation, with its disks and checkers, not on a bare `Machine`. They print the differences between the replicas' states after each event.
Printing messages was rejected: the heartbeats would hide the few that matter.

With a seeded random source, one more message would shift every later delay and so rewrite every trace. The scripts use a source whose high bits are constant.

## Types

`clusterTime`, `promise`, `replicaSet`, `sessionSet`, `writeQueue`, `pipelineSet` and `logExtent` now own their fields, and `Machine` has 34.
They are in one package, so only a comment keeps other code from changing those fields. Apart from the checks, `Machine`'s methods fell only from 214 to 198, because most connect several of the types.

Not split: the proofs, whose fields are in `replica` and `link`; departure, which appends to pipelines and reads the shard map; and the fields of `peer`.
