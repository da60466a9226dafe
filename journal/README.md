# Design journal

Each entry records one decision: the problem, the options with their numbers, and what failed. Entries describe the code of their time.
[bugs/](bugs) has one file for each bug, fixed or open.

## Queries

- [The top tier](top-tier.md)
- [Exact pages under caps and summed boosts](page-composition.md)
- [The cost of a query in the router](scatter-gather.md)
- [The cost of a call in a large region](fan-out.md)
- [The index under moving scores](index-layout.md)
- [The cost of a search](index-search-cost.md)
- [Searching a node with 62 million items](dense-search.md)
- [Summed boosts on a dense node](summed-boosts.md)
- [Making a scan of summed boosts shorter](summed-scan.md)
- [How many specific rules a top tier has](top-tier-rules.md)
- [Weights](weights.md)
- [Similarity](similarity.md)
- [Prefixes, typos and relevance](text-match.md)
- [Long descriptions beside a fuzzy title](whole-word-fields.md)
- [Counting matches, and explaining omissions](counts.md)
- [The memory of a further rank profile](further-profiles.md)
- [Live heads](live-heads.md)
- [Reranking](reranking.md)
- [Exploration](exploration.md)
- [Filters on counters](counter-filters.md)
- [The cost of the top tier's search](top-tier-search-cost.md)
- [Batches of reads on a clock](read-batches.md)
- [Frames of queries](query-frames.md)
- [Where a router's CPU goes](read-path-cpu.md)
- [Decayed counters and rates](decay-and-rates.md)
- [Text analysis](text-analysis.md)
- [Timestamps in the future](future-timestamps.md)
- [Hashes that users cannot make collide](keyed-hashes.md)
- [Viewers' lists and digests](viewer-lists.md)
- [Long lists that come from disk](real-viewers.md)
- [Growing query capacity: readers or more storage nodes](read-replicas.md)

## Writes and storage

- [Ordering an op that is logged twice or arrives late](write-order.md)
- [Writes in a large region](write-rounds.md)
- [Two classes of write](write-classes.md)
- [Which ops a router may send to a second origin](write-failover.md)
- [Writes that go to another region](write-fences.md)
- [Reading one's own writes](reading-own-writes.md)
- [When every write is immediate](immediate-writes.md)
- [Resending part of a batch](client-resends.md)
- [Group commit](group-commit.md)
- [Torn writes in the log](torn-writes.md)
- [The store's write path](store-write-path.md)
- [The cost of a live write](live-write-cost.md)
- [Write latency at the peak](peak-write-latency.md)
- [The write path of a node that shares a core](node-write-path.md)
- [Restarting from saved indexes](saved-indexes.md)
- [The identity table](identity-table.md)
- [Ops on large entities](large-entities.md)
- [Queries for a rank profile that is not indexed yet](added-profiles.md)
- [Memory and disk limits](memory-limit.md)
- [Digests of sets](digest.md)
- [A time limit for erasure](erasure.md)
- [Retention, deleted entities and deleted collections](retention.md)
- [Restoring a backup](backup.md)
- [Reading files for import](import.md)
- [Memory after an import](import-memory.md)
- [Exporting a collection](export.md)
- [Backups to S3](backup-to-s3.md)
- [The Kafka sink](kafka-sink.md)
- [Explicit batches instead of guessed repetitions](explicit-batches.md)

## Replication and membership

- [Replication protocol](replication-protocol.md)
- [Making the protocol readable](protocol-readability.md)
- [Which limits of the guarantees are unavoidable](limits-of-the-guarantees.md)
- [Membership changes and automatic rebuilds](membership.md)
- [A minimum version for peers](minimum-version.md)
- [The cluster's id](cluster-id.md)
- [Dead nodes and accepted losses](accepted-loss.md)
- [Handoff from removed replicas](handoff.md)
- [Snapshots on a slow disk](snapshot-installation.md)
- [Fencing Raft voters whose disks may have been rolled back](voter-fencing.md)
- [Merging a backlog from packs](packs.md)
- [Transferring and pacing a backlog](merge-transfer.md)
- [Queries during a merge, and its length](merge-latency.md)
- [The merge after a long split, with viewer copies](merge-with-viewer-copies.md)

## Latency and overload

- [Hedging, breakers and admission](tail-policies.md)
- [Overload, write bursts and router restarts](overload.md)
- [Congestion that sustains itself](congestion.md)
- [Control from one queue delay](simpler-control.md)
- [What counts as overload](admission-signals.md)
- [Answers on slow machines](slow-machines.md)
- [Choosing replicas by their tails](tail-aware-replicas.md)
- [A second copy of viewers in each region](viewer-copy.md)
- [A writer that does not stop for one shard](writer-isolation.md)
- [The tail of storage nodes at the peak](storage-tail.md)
- [Background work at the peak](background-work.md)
- [Writes under packet loss and other single faults](writes-under-faults.md)
- [A router's cost, third attempt](router-cost.md)
- [How clients choose a router](router-choice.md)
- [Routers that collapse under overload](overload-collapse.md)
- [Tracing late and degraded answers](late-answers.md)
- [Threads, wakeups and the router's event loop](event-loop.md)
- [The cost of a call between nodes](transport.md)
- [Page faults and other stalls of index maintenance](page-faults.md)
- [CPU of an idle node](idle-cpu.md)
- [Who applies the scheduling settings](scheduling-settings.md)

## Measurements

- [Roofline of the standard workload](roofline.md)
- [Checking every answer at 60,000 queries/s](benchmark.md)
- [Baseline](baseline.md)
- [Following the bottleneck on 32 cores](peak-rounds.md)
- [Redis as the peer](redis-peer.md)
- [OpenSearch as the peer for autocomplete and typos](opensearch-peer.md)
- [The test on separate machines](multi-machine.md)
- [Where the time goes at full size](full-size.md)
- [The main job at full size on 0.4.0](full-size-2.md)
- [The main job at full size, on the final design of 0.4.0](full-size-3.md)
- [Whole nodes with 62 million items](whole-dense-node.md)
- [An independent check of the promises of 0.4.0](promises-0.4.0.md)
- [Upgrades, old clients and old data on 0.4.0](compatibility-0.4.0.md)
- [The load generator for two classes of write and 2 billion items](load-generator.md)
- [Where the time goes on 32 cores](time-table.md)
- [Assigning cores to a local cluster](core-assignment.md)
- [Soak test of reclamation](soak.md)
- [Performance of 0.1.0](performance-0.1.0.md)
- [Performance of 0.2.0 and 0.3.0](performance-0.3.0.md)
- [Earlier figures of 0.4.0](performance-0.4.0.md)

## Checks

- [Deterministic simulation](simulation.md)
- [Checking the guarantees from outside](verify.md)
- [Fault injection and the local launcher](fault-injection.md)
- [The race detector and the invariants build](race-and-invariants.md)
- [Splitting the store and the searcher](store-and-searcher-parts.md)
- [Design review](design-review.md)
- [First use](first-use.md)
- [Stopping a router behind a load balancer](drain.md)
- [Installing the clients](client-packaging.md)
- [The TypeScript client](typescript-client.md)
- [The Helm chart](helm-chart.md)
- [Running the tests side by side](parallel-ci.md)
