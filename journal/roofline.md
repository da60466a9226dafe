# Roofline of the standard workload

Written before the first run at scale. The unit is one query (80% feeds, 20% searches) and its
five ops, with 10 million items, three storage nodes a region and three full replicas. The target
of 2,500 good answers/s per core allows 400 us for it.

## Constants

One run of a C program on a busy 2-core virtual machine (AMD EPYC), in CPU time:

| Operation | Cost |
|---|---|
| Dependent load from 1 GiB, 4 KiB pages | 530 ns |
| The same with transparent huge pages | 390 ns |
| Independent loads from 1 GiB, which overlap | 18 to 22 ns each |
| `write` and `read` of 5 KB over loopback TCP, with no wake-up | 11 us |
| Append of 8 KB and `fdatasync` | 170 us of CPU, 440 us elapsed |

A dependent miss costs as much as 20 overlapped ones, because each page walk is nested. The
length of a chain of misses matters more than their number. The estimates below use 300 ns for
a dependent miss, 20 ns for an overlapped one, 7 us for a socket write and 3 us for a read.
They are counts multiplied by constants, not measurements.

## One feed query

| Step | Count | us |
|---|---|---|
| HTTP: read 0.9 KB, write 5.5 KB. A connection has one request in flight, so nothing is batched | 2 system calls | 10 |
| Parse the request at 500 MB/s; merge and copy 50 hits | | 3 |
| Calls: the viewer's node, then the two others. 6 messages, 2 of them with 4 KB of fingerprints | 12 system calls | 60 |
| The same if four messages share each system call | 3 system calls | 15 |
| Viewer's lists: 530 fingerprints | 2 dependent and 66 overlapped misses | 2 |
| Term lookups: 175 terms on each of 3 nodes, table slot and head of list | 1,050 overlapped misses | 21 |
| Candidates: 165 seen, and 50 hits a node with as many again inside the score bound | 465 overlapped misses, 20 ns of arithmetic each | 19 |
| Render 150 hits; 60 if nodes return a reduced limit | 100 ns each | 6 to 15 |
| Total | | 76 to 130 |

## One search

The calls are the same, with smaller messages. One word reads 20 to 40 postings a node. Two or
three words from one caption usually match fewer than 20 items, so no score bound ends the search
and the rarest word's whole list is read. Its median is a few hundred postings a node, and its
mean a few thousand: 5 us a node if a signature beside each posting rejects it, 60 us a node if
each posting costs a miss. Total: 50 to 260 us.

## One op on three replicas

| Step | Count | us |
|---|---|---|
| HTTP and JSON: 105 bytes, 100 ops a request | | 0.4 |
| Calls and replication: each batch splits over 3 nodes, each part is shipped to 2 peers, and all are confirmed | 18 messages per 100 ops | 1.8 |
| Log: about 60 bytes on 3 nodes. 9 nodes that each sync 1,000 times a second at 300,000 ops/s | 0.03 fsyncs | 5 |
| The same at 200 syncs a second, which the write gate's 20 ms allow | 0.006 fsyncs | 1 |
| Apply on 3 replicas: identity, entity state, index id table, item | 12 misses, overlapped or dependent | 0.25 to 3.6 |
| Write-behind to Pebble: a third of the ops dirty a distinct key per checkpoint, 2 us each with compaction | 1 key | 2 |
| Total | | 5.5 to 13 |

## Sum

| Part | Batched and overlapped | Neither |
|---|---|---|
| Query | 71 us | 156 us |
| Five ops | 27 us | 64 us |
| Good answers/s per server core | 10,000 | 4,500 |

Neither column includes the Go scheduler. Fifteen processes that each sleep between messages pay
for a wake-up on most of them: a `futex` or `epoll_wait`, an interrupt between virtual cores, and
spinning threads. Sockets and wake-ups, not the index, are expected to be the largest gap.
