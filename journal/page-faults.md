# Page faults and other stalls of index maintenance

## Problem

Changing a rank profile at 30,000 queries/s gave 61 late and 35 blank answers, although builds yielded every 100 µs. At the peak, write p99
missed its gate. Threads that wait for cores were suspected.

## Cause

`perf record -g -F 1999` on the storage nodes, reduced to runs of consecutive samples of one thread inside a page fault, showed single faults
of up to 76 ms. All were first accesses to transparent huge pages. A loop that touches 64 MiB on a 2-core virtual machine:

| Memory | ms for 2 MiB |
|---|---|
| Huge pages that the host has to supply | 7 to 35, in one fault |
| Huge pages that were freed a moment ago | 0.1 to 0.3 |
| The same 6 s later, when the guest has returned them | 8 to 31 |
| Small pages from the guest's free lists | 1.2 to 2.2, in 512 faults |

A goroutine in a fault cannot be preempted. It keeps its processor and its locks, such as a shard's mutex, and every stop of the world waits for it.
In 4 s of a profile change, three nodes had over 200 such stalls, 37 of them in the apply of a write.

## Options

The first two rows are one run each on 8 cores, with one node a region, 3.3 million items and 12,000 queries/s. The second also has the Go heap off huge pages.

| Design | Standard workload | Profile change |
|---|---|---|
| Huge pages, faulted in by their first access | 133 late, slowest 109 ms | 1,173 late, since the load generator was starved too |
| `MADV_POPULATE_WRITE` before the first access (243502d) | None late, slowest 19 ms | 86 late, 60 blank |
| That for slowly growing memory, and small pages for builds while searches arrive (52cea15, 4730ec7) | | See below |

The second design assumed that a system call frees its processor. An execution trace showed otherwise. The runtime took 7 ms or more to notice,
and a new profile's column started 13 such calls at once. Each call also holds the address space's lock for reading, so every `mmap` waited.

Small pages everywhere (52cea15) cost an import about as much as [its other changes](import.md#the-storage-nodes) had gained, so builds use huge pages
when the process has had no search for 10 s. The price is that a segment built under load has small pages. Their effect on searches was not separated from the noise.

A hash table in fresh small pages faults twice a page: the first read maps the zero page, and the first write replaces it, which interrupts
the process's other cores. So buffers are populated in steps of 64 KiB (ac39ae6).

## Two more stalls

- Sorting tied scores had loops over millions of entries that never yielded, and counted two cache misses as 50 ns. Builds now read the clock.
- Every flush, about one a second, invalidated all heads. Eight builds then started at once while searches cost several times as much. Heads in
  use are now built one at a time before the segments are published (061827e).

Neither was timed by itself.

## Result

At b0b1e82 on a quiet 32-core machine, one run each, with other changes to routers and to the Go heap:

| `feeddb bench` | Good | Late, blank | Query p99, slowest, ms | Write p99 in region a, ms |
|---|---|---|---|---|
| `--items 2000000 --rate 30000 --duration 1200ms --warmup 300ms --scenario profile-change` | 100% | 0, 0 | 9.1, 14 | 25.2 |
| `--items 4000000 --rate 30000 --duration 5s --warmup 2s --scenario profile-change` | 100% | 0, 0 | 7.8, 31 | 23.7 |
| `--items 10000000 --rate 60000 --duration 35s --warmup 2s` | 100% | 0, 0 | 8.1, 36 | 26.9 |

In 6 s of the last run, the longest run of faults was 4.5 ms in a background build, 3 ms in an apply (the identity table) and 1 ms in a search.
All were in small pages of the Go heap.

## Huge pages under load, on a large node

In a profile of a node with 31 million items under the peak, a third of a search was prefetches that waited for page walks. On another virtual machine, whose memory had been used before,
511 huge pages took a median of 0.1 ms each and at most 1.8. So the stall belongs to some hosts and moments, and the gain to all large indexes.

A process with an index of 2 million entities now populates huge pages one at a time, and times each. One that takes 2 ms gives small pages to all buffers for 1,000 times as long, up to a minute.
A slow host thus stalls the address space for about 0.1% of the time. Smaller nodes are unchanged, because dozens of them may share a machine.

| `BenchmarkDense -live -searched`, 12 million items, 3 runs side by side on a busy machine | CPU µs of an unproven search: median, worst | p99: median, worst |
|---|---|---|
| Small pages | 56, 68 | 159, 177 |
| Huge pages until one is slow | 37, 45 | 87, 104 |

In one of the three pairs the two were equal, so the gain is uncertain. It was not measured on a host whose pages are slow.
`MADV_COLLAPSE` afterwards was not tried: it takes the same new page, while it holds the address space's lock for writing.
