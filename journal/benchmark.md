# Checking every answer at 60,000 queries/s

## Problem

The load generator shares 32 cores with the cluster, so it has about 100 us for one query, its
answer of 50 hits and five ops. It must not hide latency, add latency of its own, or pass a wrong answer.

## Decisions

**Ops commute.** An item has one edited revision, a delete is final, and a hash of the viewer and
the creator decides whether that pair is followed or unfollowed. The expected state then does not
depend on the order in which regions applied the ops, or on duplicates. The price is that the
benchmark never tests conflicting registers; `feeddb verify` does.

**Two states for each op, and no timestamps.** An op is sent, and later settled. Per-op times would
bound answers more tightly, but cost memory in proportion to the run. Two counters per signal
take 32 bytes an item, and the same code is the exact check once everything is settled. Ops settle
after 5.5 s, not 5 s, because the history is read after the query was served. A violated lower
bound is ignored if the answer took longer than those 500 ms.

**Items are regenerated from their index**, not stored.

**A decoder for answers only.** One feed of 50 hits, one run on a busy 2-core machine
(`go test ./internal/checker -bench .`):

| Step | us | Allocations |
|---|---|---|
| `encoding/json` into the public types | 247 | 818 |
| The checker's decoder | 16 | 0 |
| All checks of the answer | 10 | 0 |

**Each entity has one writer.** Several load generators partition the entities, so none needs
another's history. They exchange results through the database under test.

## What was wrong

- Connections were opened before a run and left unused. The router's read timeout closed them,
  and a later request read the router's 400 as its answer. Each now sends one request when it opens.
- The first split scenario kept writing during the merge, by mistake. That showed that a merge
  beside live writes could starve, so both variants are kept.
- The region-loss scenario expected answers that are not degraded. A dead region cannot be told
  from one that is cut off and still acknowledging writes, so stale is the correct answer.
- Virtual machines of one type differed widely: the load generator used the same 4.8 cores for
  40,000 answers/s on one and for 20,000 on another. Figures from different machines do not show the gain of a change.

## What did not help the cluster

On 32 cores with 10 million items, one run each:

| Change | Good answers/s | Without it, on the same machine |
|---|---|---|
| Each storage node pinned to two cores (`27fe5fe`, 40,000 offered) | 17,500 | 19,100 before, 18,000 after |
| Each region pinned to nine cores (the same run) | 16,300 | the same |
| `GOMAXPROCS=3` in every node (`933945b`, 60,000 offered) | 31,800 | 27,700; at 30,000 offered, 718 against 730 us a query |
