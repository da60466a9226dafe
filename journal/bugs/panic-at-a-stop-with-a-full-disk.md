# A node that stops with a full disk can panic

Open. Pebble cannot return an error from a write of its manifest, so the store repeats that write until the disk has space. `Close` ends the retries,
and Pebble then calls `Fatalf`, which panics. It was seen once, when a full log stopped a node during an erasure. The next start gave the same answers as its peers.

The process was ending anyway, so only its exit status and log differ. A fix must leave the blocked goroutine behind without waiting for it in `Close`.
