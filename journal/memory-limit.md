# Memory and disk limits

**Problem.** The replicas of a shard hold the same data, so they ran out of memory together, straight from `healthy`. Most of that memory is off
the Go heap, where `GOMEMLIMIT` does not see it.

| Question | Chosen | Rejected |
|---|---|---|
| What to measure | Resident anonymous memory, less the index's free lists | A sum of the known allocations misses builds and buffers. The cgroup's own total includes the page cache. Without the free lists, deletes would never end a refusal |
| Who refuses | Every origin of the shard, told by the full node every 500 ms | The full node alone: the router would fail over, and replication would bring the data anyway |
| A signal for an unknown id | Accepted up to 90%, where new data stops at 75% | One threshold either loses a new viewer's first signals, or lets sets create entities without end |
| New rank profiles | The router asks the storage nodes for an estimate first | Pausing the build: a restart would have to build everything |

**Index merges need room.** With a limit of 400 MiB and items of 60 words, the node refused at 300 MiB as planned, and then a merge took it to 444 MiB.
With one unit of segment weight for each 8 KiB of the limit, the peak was 366 MiB, and 305 MiB during a restart. From 8 GiB nothing changes.

**Rank profiles.** Each profile had its own 64 to 96 memtables and its own builds, and three versions of it were kept. Five quick changes of 16 profiles
on 100,000 items crashed nodes of 1.4 GiB. The profiles of a collection now divide the memtables and take turns at building, and a definition that is replaced
before it is indexed is dropped. The first estimate of a ranking's size, 256 bytes for each unit of unflushed weight, was about three times too high and refused one
of those changes. It now counts terms.
