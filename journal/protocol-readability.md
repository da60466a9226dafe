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

That left the proofs, departure and everything else on `Machine`.

## Parts

| | Before | After |
|---|---|---|
| Fields of `Machine` | 34 | None but its 19 parts, and `nodeState` with 14 fields that they share |
| Methods that `Machine` declares | 219 | 31, of which 12 check invariants |
| The largest part | | `writer`, with 25 methods |

| Option | Result |
|---|---|
| A package for each part | Not built. Replicas, links and streams are one graph, and most of their fields would have to be exported |
| Parts that get the `Machine` as an argument | Not built. Each could still reach everything |
| Parts that embed `nodeState` and have a field for each part that they call | Chosen. The compiler limits what a part reaches, and the calls had no cycle once truncation and divergence were connected in their callers |

`Machine` embeds the parts, so its exported methods needed no forwarding and no caller changed. A test resolves each assignment in the package, and fails if it is to another type's field.
The per-replica state of proofs and departure has types of its own under that rule. The other fields of `replica`, `streamState` and `peer` are still assigned by several parts.

The digests of all 1,258 seeds that the tests run were equal before and after. The split moved the text of 16 planted bugs, which `TestPlantedBugsApply` reported.

## Admission

A write's checks at its origin were in six files of two packages, and the simulation called only the search for duplicates. `storagenode/admission` is now a state machine that both drive.
The simulation used to imitate a shortage by cutting a request short. It now refuses single ops through the real code, which two new planted bugs show: they are caught at seeds 6 and 14.
A late write runs there in one script only, against a simpler model of the store's search for a newer write. The wait for a newer catalog stays in the driver.

## One throttle

Checkpoints, postponed compactions, digests and the merge each had their own code for working and then sleeping, and a router's queue had a fifth. All now set a `concurrency.Throttle`.
Three details changed with that. Digests measure their slices in time instead of bytes, and so do postponed compactions. And only a merge with credit skips yields on a saturated node.
The top tier's load pacer stays apart: it spaces messages by their round trips, on a simulated clock, and pauses no goroutine.

## Long conditions

Non-test code had 201 boolean expressions with four or more terms. A tool replaced runs of terms by a name after it had checked that each is a whole subexpression, and twelve were rewritten by hand.
A term that needs the terms before it as a guard became a function, so that it is still evaluated late.
