# Frames of queries

## Problem

With 32 nodes a region, a router spent 65 us of a query's 260 on its calls, against a [roofline](roofline.md) of 7, and the read connections were 35% of the nodes' CPU.
Two thirds of the searches call every node, and most of those replies are empty. One router at 6,700 queries/s, with 4.1 calls a query, on an otherwise quiet machine:

| Part of the router | us a query | Follows |
|---|---|---|
| Choosing nodes, and 1 KB of state for each attempt | 8 | Calls |
| Encoding, the connection's table of calls and its timer | 6 | Calls |
| Decoding replies, the tracker's mutex and the mailbox | 9 | Calls |
| Socket writes and reads, with TLS | 26 | Nodes x batches |

On a node, a call cost 6 us for its search and 7 us around it, and a batch 45 us for its wakeup and its socket. No function stood out. Nearly every line
of code or data that a batch touches is cold, because six nodes share a core, so the cost follows the number of distinct steps and of wakeups.

## Options

| Option | Verdict |
|---|---|
| Keep a call for each query and node, and make each step cheaper: slots instead of a map, a cached connection, smaller structs | Not built. By the profile it saves 8 of the 23 us that follow calls, and a feed still wakes only to send its lookup |
| Plan each call on arrival, and let the transport hold it until the batch | Not built. A node would be chosen up to an interval before it is called, and silence would be measured from a time in the future |
| Let the first scatter of a batch run the scheduler, and the others copy its choice | Not built. With six scatters in a batch, one in six pays in full |
| **A read delegates its first calls to its batch, which chooses the nodes once and sends each one frame** | Chosen |
| One reply for a frame | No. It would wait for the frame's longest search or disk read. A frame is answered in parts, and the usual one has a single part |
| Coverage once for each frame | No. It must be read before each search and checked after it. An empty reply instead says "the frame's shards, all current" with its own lag, in about 12 bytes |
| A filter of each node's terms in the router, to skip nodes | No. The rarest word of an unproven search is on nearly every node, and a filter of pairs grows with the data |
| A cache of viewers' lists in the router, with versions | No. It saves bytes but not the call, and 40 million viewers over several routers would rarely hit |

`routing/frames.go` explains the protocol. The points that took thought:

- **The scheduler stays the only place with a policy.** A batch has a route only to a node that the most demanding read would prefer, whatever its random draw.
  Every other shard, and every hedge, is left to the read. Delegated calls become ordinary attempts when the read wakes, so the merge and its proofs did not change.
- **All empty replies are adopted as one attempt,** with the highest lag. That is exact because each of them covers its shards completely, and has no hit that a limit could have cut.
- **A scatter that has already sent a call to another region still delegates.** The first version did not, so one dead node took 86% of the calls out of the frames, just when capacity was short.
- **A late batch still sends.** Declining reads after a few milliseconds would have moved an overloaded router to its more expensive path. Only a read with under a quarter of its time left is declined.
- **A reply of over 512 KiB is repeated as a single call,** which keeps tickets and memory reservations out of the frames.
- A lookup of lists no longer carries its plan, and a feed that the top tier proves never encodes one.

Every test of the routing model now runs the delegation, and checks each answer against brute force. `TestFramesGiveExactAnswersWhateverEachNodeDoes` runs real read services with failing, long and large replies.
Three planted bugs were each caught within a second: a combined reply with the last lag instead of the highest, a refusal taken for an empty reply, and a read that is told that its routes cover all shards.

## Longer batches

What remains follows nodes x batches, so the interval of 8 ms now doubles in a busy region. [Longer intervals cost answers under faults](read-batches.md#the-interval), and latency, so a quiet region keeps 8 ms.
The rule looks only at the load. Returning to 8 ms during a fault would take capacity away when it is needed, and an overload looks like a fault.

## Result

One cluster ran each variant in turn, in another order in each of three runs: 32 cores, 32 nodes a region, 1 million items, 40,000 queries/s, 5 s a variant.
The host withheld up to several cores in the first half of run 1, so its figures are given last. Searches made 22 calls on average.

| Variant | Router cores | Storage cores | Good/s per core | Query p50, ms |
|---|---|---|---|---|
| A call for each query and node, 8 ms | 9.2, 9.3; 10.2 | 8.7, 9.8; 10.2 | 2,228, 2,099; 1,885 | 9.8, 10.0; 13.0 |
| Frames, 8 ms | 8.3, 8.2; 10.0 | 8.5, 8.3; 10.1 | 2,385, 2,424; 1,912 | 8.8, 8.8; 13.1 |
| Frames, 16 ms | 7.3, 8.5; 10.1 | 7.5, 8.1; 10.3 | 2,696, 2,417; 1,626 | 13.7, 14.4; 20.0 |

Frames save a router about 25 us a query. A checkpoint in a phase adds up to a storage core, so the nodes' gain from frames is within the noise. Five other quiet phases with 16 ms batches,
which differed only in settings that gained nothing, had routers at 7.1 to 7.7 cores. So the longer batches save about 20 us more, and 5 ms go into the median.

At 54,000 queries/s, where routers refused, two quiet runs of an earlier build gave 85 and 85% good answers without frames, 88 and 91% with them, and 83 (while the top tier loaded) and 93% with 16 ms.
With the same share of scatters served, 16 ms took the nodes from 12.2 to 10.4 cores.

**The router's 65 us for calls are thus about 20 to 25 by subtraction.** That was not confirmed by a profile at the peak.

## Viewers' lists

The 4 KB of a feed's lists cost a router about 5 us (the kernel's copy, decryption, one copy and the table of exclusions) and its node about 3 us, of which half is finding them.
A frame adds a copy on the node, and the transport saves one on the router, because a part is decoded in its read buffer. The lists were not made smaller:

| Option | Why not |
|---|---|
| Differences of the sorted keys | 530 random keys of 64 bits need 56 bits each. Decoding would cost more than the eighth that it saves |
| Keys of 32 bits | A collision would hide an item, so the answer would not be exact |
| Sending the router's hash table | It is twice as large, and building it is under 2 us |
