# Snapshots on a slow disk

## Problem

`feeddb verify` with seed 2458054543 failed `catch_up` in `slow-catch-up`. For 7 s, the restarted node applied no fetched entry, and two serving shards became stale.

Since [logs close a segment at each checkpoint](erasure.md), a disk that is 10 s old can need snapshots. One batch of the bulk lane installed up to eight,
at about 1.5 s each with 200 ms fsyncs, and the fetched entries of all other shards waited behind it. The installed shards then entered service on proofs
as old as their snapshots. The first guesses were wrong: the bulk lane never runs on the event loop, and shards in the live lane stayed current.

## Result

One run each of three nodes with 24 shards under steady writes. One node starts on an old disk with 200 ms fsyncs, after its peers have truncated their logs.

| Variant | Highest lag of a serving shard | Most stale shards | Shards in service |
|---|---|---|---|
| Before | 15.3 s | 20 | 23 after 14 s, most of them stale |
| **One unfinished installation, and service only on a proof from after it** | 3.3 s | 0 | 15 after 3 s, 23 after 20 s |

Fetched entries still waited for one installation, and each installation for the fsync of its batch. A [third pipeline](bugs/needless-stale-shards.md) later removed both waits; it was not measured.

The first version also made joining replicas wait for the later proof. In 20 of about 32,000 simulation seeds, one became active before it served.
The wait now applies only to replicas that are active already.
