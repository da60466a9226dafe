# Deterministic simulation

Tests on real processes reach a few dozen fault schedules a minute. The simulation runs the production protocol, log,
recovery, merge, planner and read accounting at about 20 ms of CPU a seed. Two choices make it sensitive: each proof is
checked at its exact age instead of at 5 s, and each seed enables only a random subset of the faults.

## What it found

| Failure | Seeds | Cause | Fix |
|---|---|---|---|
| False "current" | 3 of 4,000 | Coverage of the remaining pairs predated the seal that moved a retired pair's entries onto them | 1c4c5db |
| A valid token refused | 260 ops in 4,000 seeds | With one known peer whose clock was slow, the token was bounded by that clock. Seen in the event counts; now a check | 1c4c5db |
| A rejoined node never catches up | 3 of 100,000 | Its message numbers restarted within one process, and a peer that had missed a map ignored them | 27fe5fe |
| False "current" | 1 of 100,000 | The same restart. The seed passes with that fix; the likely path is a delta taken for a continuation | 27fe5fe |
| No convergence in 30 s | 2 of 4,000, then 14 of 100,000 | A fetch spent its scan limit on reaching its first entry. The first guess, a reply too small for a long round trip, helped but was not the cause | 7d491fc, 27fe5fe |

Seeds 1 to 100,000 passed at ccf0e57. One process on 32 cores took 200 s for 100,000 seeds, at about twice the CPU a seed,
so the large runs use one single-threaded process for each core.

## One change to the simulation after a failure

Eight of the first 4,000 seeds failed the single-fault availability check. All had drawn a fetch size of 200 bytes, about
four entries a round trip, so the recovery from one fault was still running when the next began. The scenario was
blamed, and single-fault seeds were given the production fetch size. That was wrong: the cause was the fetch scan limit in the
table above. The [design review](design-review.md) showed that, and restored the small sizes.

## Planted bugs

Each is a source substitution at compile time. The seven that break a promise directly were each caught within 31 seeds.
Of the 15 that remove one protocol rule, 13 were caught within 400 seeds. Keeping coverage across a seal took 1,028, and
acting on a message from a newer map took 4,883, so the 300 seeds of CI would probably miss those two.

A seed's run changes whenever the protocol does. The seeds that once failed stay in CI, but may no longer reach their bug;
the message numbering has a directed test for that reason.

## A slow catch-up from the farthest peer

With the small fetches restored, seed 72836 of 100,000 failed the availability check. Sources were assigned by shard, so a node with
one shard fetched its whole backlog from a peer 150 ms away while one at 75 ms was idle. Since 8c6ecd5 each stream goes to the least
loaded source, and among those to the nearest.

## A deadlock in the handoff

Seeds 15048 and 41432 of the next 100,000 never settled. A replica admitted a [handoff](handoff.md) only while it served. After a restart
it could be waiting to hear from a node that had left and rejoined the shard, whose new replica was waiting for the handoff to end.
Since 6a6b762 it is enough to have synchronized with one active full replica. Seeds 1 to 100,000 pass at that commit.

## After adding moves under a single fault, and idle seeds

Those seeds dilute the older scenarios. At d50dd23 all 24 planted bugs are still caught within the 5,000 seeds of the test, the last at seed 1049.
"Ignore a newer map" now fails the availability check first, so the test runs on until the guarantee that it names fails (seed 769).

## A node that reported itself synchronized with no data

Seed 70284 of 100,000 failed the freshness check, but the proof was not at fault: both copies of an acknowledged op were gone.
Node b0 restarted with a corrupt log, so it had to drop its store and create the replica again. A replica that is being dropped has
no partners, so for those 23 ms `Progress` found no pair to synchronize. The simulation damages one disk at a time and takes that
report as the end of a recovery, so it then corrupted a0, the op's other holder. The stop check reads the same report, and readiness
had the same gap, so either could have told an operator that the second node was safe to stop or replace.

Both now count a dropped replica whose slot is in an active pair. Readiness leaves out a log replica that is handing off, which can
last as long as a split. No check changed. The seed passes because the second disk is no longer damaged during the first one's
recovery; losing both copies of a write before either is restored still loses it.

## A log replica that could not fetch a pack

Seed 64589 of the same 100,000 failed the availability check. A read of the log addressed plain runs to the requesting replica, but
left packed runs with the source's slot. A log replica therefore discarded every packed run of its partner and asked again each tick.
In a split, a duplicate waits until the log replica holds every stream of the shard, so it timed out as unknown. New writes were not
affected, since a replica's own stream is never packed in its log. Packed runs now carry the requester's slot.

Both bugs have directed tests in `internal/replication`, which fail without the fixes.

## A watermark above the second copy

Seed 5866 of 25,000 at 3df4d08 acknowledged an op that was on one disk. In a split, b0 logged the op as entry 18, did not reach its log
replica, and checkpointed its store. A flipped bit then hit that record, the last of the log, so recovery discarded it as torn: the log
ended at 17 and the store at 18, which raised the stream's floor to 18. A watermark included the floor, on the assumption that only
a truncation or a snapshot raises it. So the log replica reported position 18 without the entry, and confirmed the resent op. It would
also have discarded acknowledged entries below 18. The assumption is older than log format 4; 0.1.0 has it too.

| Option | Result |
|---|---|
| Treat a store that is ahead of its log as corrupt | Rejected. An installed snapshot leaves the same state, and the store may hold the only copy of other entries |
| Leave the floor out of the watermark | Rejected. After a restart in a split no remote position is known, so a log replica could not pass a truncated range |
| Count only a floor that a second full replica has held | Chosen. A truncation records that floor, so it survives a restart in the same format |

The cost: until a second full replica reports such an entry, resent ops of its shard end as unknown on that node. New ops use a new
stream and are acknowledged. A restored backup is treated alike. No check changed. `TestOpOnlyInTheStoreIsNotAcknowledged` fails in all
four runs without the fix.
