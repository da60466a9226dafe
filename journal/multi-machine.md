# The test on separate machines

## Questions that one machine cannot answer

1. Killing a process keeps the page cache. Does every acknowledged write survive when unsynced data is really dropped, on one node
   and on all at once?
2. Local faults are injected inside feeddb's own transport and clock. Do the guarantees hold when the kernel's TCP meets a real
   partition, a machine disappears without closing its connections, and the system clock is skewed?
3. Does the standard workload pass its gates on a deployment made by `feeddb init`, with TLS, over delayed links?

The smallest cluster that answers them has two servers in each of three regions, a spare and a client.
