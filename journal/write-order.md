# Ordering an op that is logged twice or arrives late

**Problem.** In 0.1.0 each origin stamped an attempt on arrival, and the highest stamp won. Two histories lost an acknowledged write:

1. Op 1 is acknowledged, and then op 2 with op 1's token. A queue delivers op 1 again to the other side of a split, where it gets a new stamp.
2. A client abandons an attempt and writes a newer value. TCP retransmits the attempt after `close()`, or a proxy forwards it, 17 s later.

A replica that holds op 2, and receives an op with an old `op_id` and op 2's token, cannot tell a resend, which must lose, from a new op
of a lagging consumer or a slow clock, which must win. Only the other side of the split knows. So no rule at admission is exact.

## An op that is logged twice

All but the last option were rejected by counterexample, and not built.

| Option | Result |
|---|---|
| Order by the time of the `op_id` | A new op from a slow clock loses silently, even with `after` |
| That time, raised above `after` and what the origin holds | A resend wins if its origin holds op 2, or if it carries a newer token |
| Refuse old `op_id`s while a shard is stale | A lagging consumer cannot write in a split, and a resend within the tolerance still wins |
| Drop whichever copy arrives second, or only lower the stamp | Replicas diverge: one has already overwritten op 2 |
| Log a repair when a duplicate is found | Needs the overwritten values too, and repairs race with each other |
| The lowest stamp wins, and overwritten values are kept to the horizon | Exact, but keeps 24 hours of a busy register |
| The same, but only back to a *floor* that the origin proves | Chosen |

An origin that is current as of T, and lacks the op, knows that no copy was acknowledged before T. So every write that must beat the op is
stamped after T minus the clock skew. That floor is about 5 s back, and in a split at most 10 minutes before the `op_id`. It is logged with
the copy, so the merge is a function of the entries alone. The proof is read before the search for duplicates: at a heal it jumps by minutes between the two.

Overwritten values are kept in set records, encoded as removes. Digests, reads, snapshots and sweeps then needed no change, and
a write appends without reading. In the entity record, 10,000 writes of one register would each have copied all earlier ones.

`BenchmarkNode` with 30,000 items, twice each on a busy 2-core machine, applied a live op in 760 and 1,030 ns of CPU with op ids on increments only,
and in 990 and 1,010 ns with one on every op. An imported row took 7.7 and 8.0 µs, and 8.7 and 9.3 µs.

### What failed

- A duplicate's marker was dropped once it had lowered the other copy. The property test that merges operands in any grouping, some twice,
  failed at seed 18: the lowered copy was pruned, and the other came back. Markers now stay until the horizon.
- The floor alone does not bound memory. One field was overwritten 280 times with 1 MB, on three nodes of a shared 2-core machine, one run each:

  | Version | Peak memory of a storage node | Store | Digest |
  |---|---|---|---|
  | 0.1.0 | 320 to 380 MB | 2 to 3 MB | 0.03 s |
  | Floors alone | 910 to 1,280 MB | 126 to 194 MB | 3.8 s |
  | With `overwriteLimiter` | 430 to 530 MB | 31 MB | 0.17 s |

  The limiter raised the floor so that 4 to 12 MiB of one origin's ops on a field stayed above it. A queue that redelivered more than that
  could undo a later write, so it was removed.

### Bounding memory without raising floors

Any suffix of a field's writes in a split may turn out to be resends, so every value since the floor must be kept somewhere.

| Option | Result |
|---|---|
| Refuse a write above some size of history | Exact. But a 100 KB value that changes each second has 60 MB in 10 minutes, so a split would close ordinary fields |
| Keep only long values apart | 3,000 overwrites a second still make a record of 70 MB |
| One record for each checkpoint | A duplicate and the copy that it lowers are in different records, so a search keeps all duplicates in memory |
| One record for each version, once a checkpoint has 4 KiB of them | Chosen. A search reads writes in descending order, looks up the duplicates of each, and stops at the first that stays highest |

In a split, one field was overwritten 560 times with 1 MB, under a memory limit of 1,400 MiB. The origin's peak resident memory was 347 MiB after 140 writes, and 402 MiB
after 420 and after 560. The third replica reached 739 MiB while it merged them.

The versions of a set element stay in the set, because its winner is found by a merge that reads nothing else. The limit on an entity's sets
bounds them, with a refusal.

## An attempt that arrives late

If another attempt was acknowledged, the rule above covers it. If none was, the late one looks like a new op, so the client has to say more.

| Option | Result |
|---|---|
| `SO_LINGER`, or a longer wait | Does not reach a proxy |
| The client chooses the stamp | Of two clients that write in turn to one origin, the later can lose by its clock's error |
| A sequence number for each client | State for each client on every replica, which a split hides |
| Stamp a late attempt with its deadline | A client whose clock stood still loses silently |
| Refuse it after its deadline, and pass that deadline as the next `after` | Chosen. A wrong estimate of the time costs one resend |

The deadline is a header, which a 0.1.0 router ignores. The checks for a closed socket and for 400 ms of delay remain only for requests without
it: 0.1.0's clients send registers with no `op_id`, and have no other protection from a paused router.

### Without an expiry

A client that sends only an `op_id` has two possible histories with the same bytes at the same times. It abandoned the attempt and then wrote a newer value,
or it is a lagging consumer whose op must apply. They differ only in what happens after a response: the consumer is still there.

| Option | Result |
|---|---|
| Order by `op_id`, or refuse for good | The consumer loses its write, silently or not |
| Wait a round trip for the client's FIN | A proxy does not pass it on |
| Send an interim response, to provoke a reset | Some HTTP clients fail on one that they did not ask for |
| Refuse every late op once | A lagging consumer sends every batch twice |
| A sketch of recent writes, to refuse fewer | A cache miss for each set add on every replica, and after an import it refuses nearly all |
| Read the stamps, and refuse once if the op would overwrite a newer write | Chosen. 0.1.0's rules already resend a retryable refusal, and ops on time cost nothing |

"Newer" is by the stored op's own `op_id` if that was late too, so a consumer does not conflict with itself.

No finite number of refusals is exact. If a server accepts the k-th attempt of a consumer, then a network that delays k abandoned attempts and delivers
them in turn gives it the same input. 0.1.0 tells clients to resend unchanged, so no attempt can prove that it follows a response. That proof is what `Feeddb-Expires` adds.

Two further cases pass, because the replica has no evidence: the attempt looks under 400 ms old, or the newer write is across a split. Refusing those once would
mean refusing every first attempt, or in a split every one of a lagging consumer. That price was judged higher than the gain, which would still not be exact.

## Why the checks missed both

- The simulation resent acknowledged ops, but took the highest logged stamp as the expected winner. That restates the merge, so 100,000 seeds could
  not disagree with it. Its attempts also arrived at once, and with their first token.
- The verifier ordered two ops only if *every* pair of their attempts was ordered. One resend, or one unknown outcome, exempted the op. A late
  winner was counted as allowed, and no attempt was delayed between client and router.
- Both exemptions followed a caveat in the guarantees, which described the implementation instead of what a client needs.

Both now judge by what clients sent and received. They delay attempts, resend with newer tokens and skew the clocks of op ids.
`StampEachCopy` and `IgnoreExpiry` plant the old behaviour.
