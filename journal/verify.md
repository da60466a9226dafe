# Checking the guarantees from outside

## Problem

The simulation shares its author's assumptions, and leaves out Raft, Pebble, the index and the transport. `feeddb verify` was
written from the requirements and the manual, by a model that had not read the server. The server was first read after the
checker was committed, to plant bugs. `catch_up`, `expiry`, rank profile changes and the scenarios `split-router`,
`slow-catch-up` and `mixed` were added after that.

## Design

| Option | Decision |
|---|---|
| Compare final sums | Not built: a loss and a duplicate cancel, and reads during a fault go unchecked |
| Search for a linearization | Not built: the store is not linearizable, and the promises are about age and coverage |
| One digit of a counter for each op | Chosen. Every read names its ops, so registers and sets can be held to exactly those ops without a search |

Base 8 leaves 20 ops for an entity; it takes eight copies of one op to imitate the next. Entities are replaced when full, which
also leaves old ones for checking reclamation.

Requests and responses are stored as sent, and faults as what they entitle the cluster to do. The checker therefore
needs nothing but the file.

Two writes are ordered only if *every* attempt of one precedes every attempt of the other, since each attempt can get its own stamp.

## Planted bugs

One run each, with the scenario built for it, 16 shards, on a busy 2-core machine. All seven took under 150 s, three at a time.

| Bug | Violations | What reaches it |
|---|---|---|
| Acknowledge after one log | 144 `durability` | Cutting a node from its peers but not from the routers, then emptying it |
| No deduplication | 552 `exactly_once` | Resending acknowledged ops to the other side |
| Omit a missing shard | 18 `freshness` | A cut-off router; a dead node's shards are read elsewhere |
| Never report stale | 213 `freshness` | Any split over 5 s |
| Ties by arrival | 7 `agreement` | Sending one token from a fast clock to two other regions, with no later write |
| Serve from an old disk | 23 `catch_up` | A slow disk, and a router with no other replica. The buggy node is honestly stale, so `freshness` does not see it |
| Vote from an old disk | 5 `schema_refusal` | Moving the split while the voter is down. `schema_fork` did not fire in this run |

## Late attempts

The guess was that an `unknown` attempt at a paused storage node would apply on resume, over a newer acknowledged write. Each probe
wrote "old" to 20 registers during the fault, then "new" until acknowledged, and ended the fault.

| Fault | Attempts without an outcome | "old" won |
|---|---|---|
| Storage node paused for 0.5 s; for 8.8 s | 12; 12 | 0; 0 |
| Storage node cut off for 0.8 s; cut from the router for 1.7 s | 8; 8 | 0; 0 |
| Router paused for 7 s; the client timed out after 2 s and used another region | 20 | 20 |

The guess was wrong for storage nodes, which refuse a write that is 400 ms late, and right for routers. It is a documented limit.
Closing it needs an expiry time from the client or kernel receive timestamps; neither was tried.

## Defects found

| Check | Cause | Fix |
|---|---|---|
| `lag_bound`, in `mixed` | A node that started behind a split reported its uptime plus 5 s as its lag. The simulation exempted that case | The lag is reported as unknown, and the exemption is gone |
| `expiry`, once in 20 runs | Reads added the last tick's correction to the wall clock, so a jump showed for up to a tick | Reads follow the monotonic clock between ticks. With 20 more jumps in the scenario, four repetitions give 18 violations before and 0 after |
| `false_stale`, with readers | A reader whose source was down kept answering some queries | It leaves service |
| `false_missing`, in `split-one-way` | Inferred, not reproduced: a schema fetch from a silent peer delayed the one from the local router | One fetch for each source |
| `write_availability`: `unknown` during a move | The origin was retired with the write in flight, and the router resent only increments | It also resends ops whose timestamps the origin has bounded |
| `write_availability`: `not_ready` during a move | Inferred from the logs: router and replicas learn of a handover at different times, and a cut-off router has no other region to try | They exchange maps, and the router tries for 500 ms |

One scenario was changed after it failed. `add-and-drain` expected no stale shard from the start of the drain, even 1.1 s after the
split that interrupted the addition had healed; on a saturated machine a shard was then still 6.8 s from its last proof. It now waits
for recovery first, as every other scenario does. No check or limit changed. A separate review agreed: the promise allows 30 s after a heal.

## Runs

| Commit | Machines | Runs | Result |
|---|---|---|---|
| 067ad90 | 32 cores | 20 at once | 11 passed. 9 lost a listening port to an outgoing connection, so picked ports are now below 16384 |
| 7643cfe | 32 cores | 19 at once, with readers, `far` and repeated `mixed` | Saturated: about 12,000 pauses of the verifier in a run, and all failed `deadline`. Showed every defect above but `expiry` |
| 9a4097b | 10 × 8 cores | 20 | 17 passed; 1 `expiry`, 2 `write_availability` |
| a2e976a | 32 cores | 20, 10 at once | 19 passed. One answer took 61.6 ms inside the router, with no pause of the verifier; the cause is unknown |

The router's 500 ms of retries, and resending several ops of one entity, came after the last of these. With them, four rounds of
`add-and-drain` on a 2-core machine at a load of 35 to 60 had no safety violation, and 1 of 1,924 writes ended `unknown` after 2.5 s.

## One machine for each run

Question for separate machines: do late answers remain when each run has a machine to itself? At 00341b7, on twenty 4-core machines,
answers late during the verifier's pauses fell from 271 to 4, and 18 runs passed. A further run of a `-race` build reported no race.
Both failures are open:

- Seed 3934682006, `deadline`: a 10 ms query took 15.9 ms in the router and 21 ms at the client, 34 ms after a node began to restart on
  the same four cores.
- Seed 469409127, 199 `false_stale` and 11 `false_missing`: 1.5 s after a node was killed, the planner began to move shards of which
  that node holds a replica back to a rebuilt node in another region. From 5 s after the kill until the node's return they were stale
  everywhere. The likely cause, from the logs: the new replica forms a pair with the dead one, and neither can vouch for it. The error is on
  the safe side. Waiting for fresh reports from every member before a move would narrow the window; closing it needs a rule by which a
  new replica vouches for a pair that has never been active.

The second failure is [fixed](membership.md#moves-beside-a-dead-node), and the scenario `kill-during-move` now aims at it.

## Rank profiles

`ranking` accepted any of four weights, so it could not see an outdated profile. There are now 64, and a weight must come from a schema
change that was not refused. `outdated_profile` first required 4 s without faults, and had no case in four runs. It now compares a
query with the schema version that its own router showed 2 s earlier, under any fault that leaves answers complete.

## Twenty more runs

At 9442b15, on twenty 4-core machines, 15 runs passed, and no check of data failed.

- Seed 4184175307, `recovery`: a defect of the local cluster. While no router answered after `kill-all`, it reported a node that an earlier
  scenario had drained and killed. It now remembers which nodes have left.
- Seeds 3641973165, 3364491952, 358599337 and 859494029, `deadline`: answers 0.2, 0.4, 2.2 and 22.6 ms past the limit. The router did not run for
  10 to 35 ms, while the verifier did. In two of them other nodes stalled at the same moment. The hypervisors took up to 43% of other machines of that
  cluster, so a stalled virtual processor is likely, but it is not proven. The history now records steal time, and the check is unchanged.

100,000 simulation seeds on the same machines had one failure, seed 1302294: a handoff that never ended. A new replica had got unacknowledged
entries in a snapshot, their only other copy was lost, and the receivers could not append what followed. Such a stream is now copied at once.

## An independent check

The verifier's backlogs are small, its queries use ids and one keyword, and its HTTP clients behave well. A separate driver, written from
the docs without reading the server and not kept here, covered the rest through the HTTP API and `feeddb local`. It ran twice at 5debe96
and once at cc4751c, on a 2-core machine with 30,000 items, 24 shards and a 1 MiB list cache. Its deadlines were seconds, so it did not
judge latency. It found no violation.

| Subject | Check |
|---|---|
| 19,222 queries under moving scores, edits, deletes and hides, with and without a kill, a pause and a split | Each is the exact top for some state that `max_lag_ms` and read-your-writes allow |
| Three splits with 127,000 to 540,000 distinct ops, resends to every side, 500 ms of skew, and kills once packs were being applied | Every field of every item, in each region |
| 480 writes abandoned at a paused router or storage node | None overrides a write sent 500 ms later |
| Pipelined, slow, chunked and disconnecting clients, and 7 MB answers, beside the feeds | Each response belongs to its request |
| SIGKILL of all storage nodes; a restore onto fewer nodes | The state is equal, and resent ops count once |

Its checker caught an unrecorded increment, all 720 answers with an altered counter, viewer or missing list, and 222 of 240 with a hit
removed. It accepts an omission that a concurrent write could explain. It skips an item with over nine unproven ops, and the ranking
for a viewer with over five (under 4% of the queries), so it is weakest in a split. No metric shows whether a query used a head.

At cc4751c, on a 32-core machine:

- Simulation seeds 1 to 100,000 had two failures, 64589 and 70284. Both were [bugs of the server](simulation.md), fixed in 9da8132 and
  709afda with no change to a check.
- Of 20 verify runs, seeds 857924931 to 857924950, 14 passed. Those ending in 33, 41, 43, 44, 46 and 49 failed only `deadline`, with ten
  late answers. Nine coincided with 10 to 270 ms of steal time, but that is summed over 32 cores and proves no cause. One took 24 ms in
  the router with no steal time, 1 s after a restart. Another 16 late answers came from routers under a fault, and 16 during pauses of the verifier.

On the 2-core machine, the verifier caught its eight planted bugs and the simulation its seven.

After the two fixes, at 709afda, all 100,000 seeds pass. Of 20 more verify runs, each on its own 4-core machine, 16 passed. Seeds 2252246983, 125976169,
3308879551 and 422391731 each had one late answer, of 28, 31, 62 and 30 ms against a 10 ms deadline. The verifier itself was paused for 3, 11, 27 and 7 ms of those,
and the hypervisor took 70, 10, 0 and 40 ms. The machines lost 18 to 111 s to their hosts, against 1 to 46 s for those that passed. That suggests the hosts, but [traces](late-answers.md) later showed other causes.

### The check repeated with 50 ms deadlines

That driver had gaps. With deadlines of seconds it left viewer fallbacks and relays untested. It accepted `viewer_missing` without the
viewer's shard in `missing_shards`, gave every shard the lag bound of a stale one, and would have passed a constant digest. The second
version closes these, and adds packet loss, stalls, two absent nodes in a region, empty and old disks, router restarts and overload.
A separate process times 50 ms queries at one router by the kernel's receive timestamps.

It found no wrong answer and no lost write. This run is at 3b520c5, on four cores of a 32-core machine, at a few hundred queries/s outside the overload:

| Promise | Result |
|---|---|
| No hit from a missing shard, and nothing absent that is not named | Holds in 40,453 answers: 1,333 with missing shards, 5,604 with stale ones, 447 with `viewer_missing` |
| Hidden and seen items are excluded unless `viewer_missing` is true | Holds in 31,000 answers |
| Acknowledged writes survive and count once | 2.2 million ops, resends included. After each scenario every item, and the sets of 240 viewers, match in each region |
| Replicas agree within 30 s | At most 0.6 s after writes pause, which is some seconds after the heal. The largest split lasted 25 s, with 500 ms of skew, 1.1 million distinct ops and kills during the merge |
| Digests differ when replicas do | For all 20 kinds of difference, such as increments that cancel and values or elements swapped between entities |
| A cut-off region refuses a schema change | Refused within 3 s, and absent after the heal; one trial |
| An answer takes at most its deadline plus 10 ms | None of 15,834 timed answers is late. Two other answers came 2 s late from a paused router |

Of the timed answers, 63 were blank and said so: 52 when all storage nodes were killed, and 11 of 1,086 under up to 10% packet loss with up to half of the calls stalled.

Other runs found no wrong answer either. The same scenarios at 2d3ddd1 had 40,943 answers, and none of 16,346 timed ones was late. At 3b520c5 on the busy 2-core
machine, 7,285 answers came from a cluster with readers, and 4,290 from one with eight nodes a region. In the latter, 3 of 2,720 timed answers took 63 to 73 ms.

The checker caught an unrecorded increment and all 517 answers with an altered counter, viewer or `viewer_missing`, or a hit from a missing shard.
It caught 90 of 95 with `missing_shards` emptied and 146 of 160 with a hit removed. For 4% of the answers it checked exclusions and fields but not the ranking.
It does not judge whether a shard is named without need. No metric or `explain` entry showed a relay, so a build with coverage counters did: 155 relay calls in a run of two scenarios at eea7ea6.

At eea7ea6, the tutorial, a six-node deployment with TLS, a backup and a restore worked as documented. During a rolling restart, the Go and Python
clients had no error or degraded answer in 880 queries and as many writes, and the counters were exact. Of 33 kinds of HTTP exchange, each with and without TLS,
one was wasteful: a request with `Expect: 100-continue` and a length above the limit gets `100 Continue` instead of an immediate 413.

At c3775ef, whose code is that of 3b520c5, the verifier again caught its eight planted bugs and the simulation its seven.

After the last change to admission (aa3ff6a), the same driver and scenarios ran with a new seed: 1.8 million acknowledged ops, no violation and no late timed answer.

## Runs at d39da8b

At commit `d39da8b`, **8 of 14** runs of `feeddb verify --duration 110s` pass, and none found a wrong answer or a lost write. They ran seven at a time
on a 32-core virtual machine, each pinned to four cores with `taskset`.

- Four violated only `deadline`: a read with a deadline of 10 ms took 20 to 58 ms. In three of them the hypervisor took 20 to 60 ms from the
  machine's cores meanwhile, and in one nothing. At least three came within 0.6 s of the start.
- Two ended because the process of a router had exited (seeds 522188383 and 3239134555). The cause is not known. Seven of the 14 runs repeat
  these two seeds, and no process exited in them. Nor did one in a run of each with `--duration 0` on version 0.3.0.

## Runs with four and six cores

Launchers now reserve their ports against each other (a32854a). No node exited in the 38 runs since, so a collision remains the likely cause of the two exits, but was never observed.

With four cores each, 4 of 7 runs of 110 s passed. The others had four late answers in all: three while the verifier itself was paused for 11 to 20 ms, and one of 32 ms with no known cause.
Admission was then rebuilt, and 10 of 10 runs passed at 5e59efe with six cores each. Both changed, so that does not show that the late answers are gone.

At 3ad6cbc, `-planted-bugs` missed one bug, "apply caps without checking what replies omit", which it had caught before calls carried a minimum score for each group. The simulations caught all of theirs.

Seeds 341, 370, 463 and 718 of the top tier's simulation fail at 3ad6cbc. In the first, a lookup in another region leaves too little time for the next call. The second refuses a query although the router never paused.
The others refuse one 72 and 86 ms after a pause, where the bound is now 58 ms instead of 250. None is fixed.
