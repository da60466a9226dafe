# Splitting the store and the searcher

Like [`replication.Machine`](protocol-readability.md), `store.Store` and `search.searcher` each had dozens of fields that any of their methods could change.
Both were split by moving code: a tool resolved each use of a field or method, changed the receivers, and reported every call from an earlier part to a later one.

## The store

| | Before | After |
|---|---|---|
| Fields of `Store` | 41 | 1, its 12 parts, and `storeState` with 13 fields that they share. That embeds `lifetime`, with 7 |
| Methods that `Store` declares | 134 | 8, which load it, close it and register its metrics, and 1 that connects the parts |
| The most methods of one part | | 13, and 14 of `storeState` |
| The most fields of one part | | 7, of `checkpointer` |

The parts follow `Machine`'s pattern: each embeds the shared state and has a field for each part that it calls. The calls had one cycle, since Pebble's
listener counted manifests in the erasure's state. That count now belongs to `tableStore`. The store's speed was not measured again.

`shardState` and `savedIndexes`, and the scans and loaders that they create, still point to the whole `Store`. Several parts take `checkpointMutex`, which orders all changes to Pebble.

## The searcher

| | Before | After |
|---|---|---|
| Fields of `searcher` | 37, and 54 in embedded structs | 1. The nine layers below it have 1 to 18 each, apart from those of `rowBatch` and `sourceCounts` |
| Methods that `searcher` declares | 231 | 10 |
| The most methods of one layer | | 42, of `segmentPlanner` |

| Option | Result |
|---|---|
| Parts that point to each other, as in the store | Not built. Each use of another part's field would cost a load, in the innermost loops |
| Layers, each of which embeds the one before it by value | Chosen. Every field stays at a constant offset, no call changes, and the compiler refuses a call to a later layer |

Layers limit less than parts do. A layer can still assign the fields of earlier ones, and 41 of the 121 direct assignments do, 9 of them to scratch memory.
Most others are resets, and changes of the one queue of tasks. Three fields of `rowEvaluator` belong to later layers, because a row's cosine depends on them.

Embedding is not quite free: the inliner counts each implicit selector, and five functions were no longer inlined.

`BenchmarkQuery -items 300000 -benchtime 3000x` ran on a shared, loaded machine. The figures are the geometric mean of the CPU time of its 33 cases, in µs.

| Method | Before | After |
|---|---|---|
| Alternately, three times on each of two cores | 27.5, 25.2, 21.0 and 19.8, 20.4, 18.3 | 22.1, 21.9, 21.1 and 24.2, 24.9, 17.7 |
| Both at once on one core, three times on each of two | 40.6, 45.1, 46.3 and 40.5, 49.0, 46.7 | 40.1, 46.2, 46.8 and 40.5, 49.1, 47.0 |

The alternating runs have equal means, 22.0, but vary too much to show a small loss. Sharing a core gives both builds the same interference:
the ratio of after to before had a median of 1.004, and ranged from 0.987 to 1.025. So a loss of about 1% is not excluded. The benchmarks of similarity and `text_match` were not compared.
