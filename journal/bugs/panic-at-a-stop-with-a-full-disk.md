# A node that stops with a full disk can panic, or never stop

Pebble cannot return an error from a write of its manifest, so the store repeats that write until the disk has space. `Close` ended the retries,
and Pebble then called `Fatalf`, which panics. It was seen once, when a full log stopped a node during an erasure.

The test for it found a second case. A running node checkpoints before it closes its store, so nothing ended the retries, and it ignored SIGTERM until there was space.

| Option | Verdict |
|---|---|
| A reserve file, deleted when the manifest meets a full disk | Not built. The log or another process can take the space first |
| Recover the panic | Not possible on Pebble's own goroutines, and its locks stay held |
| Block the write for good, and stop waiting for it | Chosen. Nothing more is written to the manifest, so the files are as after a crash |

The node now exits with an error that names the full disk. `TestCloseWhileTheManifestWaitsForSpace` panicked without the fix, and `TestNodeStopsWhileItsManifestWaitsForSpace` did not return.
A failed *sync* of the manifest still ends the process, because it may have lost data.
