# Digests of sets

**Problem.** After any add, a digest read all sets of the shard at full speed, and decoded the buffered elements under the shard's mutex.
One every 2 s on two cores left 4% of feeds late or blank.

| Option | Result |
|---|---|
| Update a sum with each add | Not possible without reading the set: the element may be there already, or lose to a remove, and it expires later |
| An idempotent sketch, such as minimum hashes | Needs no read, but misses most single differences |
| A hash of the applied log entries | Says nothing about the state, which is what a digest is for |
| Keep the sum of each 16 KiB of keys, and read changed ranges | Chosen. An add sets one bit in a byte beside the one that it already writes |

CPU seconds of one storage node, with 10,000 viewers of 500 elements, and 100 adds between digests. Part of the sets was still in the write buffer:

| | 0.1.0 | Now |
|---|---|---|
| First digest | 0.67 | 0.14 |
| Ten further ones, with their adds | 2.89 | 0.12 |

The first digest still reads everything, as does one after most ranges have changed. A fixed share of a core would slow the check after a split on a large machine,
so the scan sleeps only when two yields in a row show that something else was waiting for the processor.
