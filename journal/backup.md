# Restoring a backup

A restore must reproduce digests, expiry times and identities. Three designs were considered; only the last was built.

| Design | Problem |
|---|---|
| Replay the state as ordinary writes | Elements get new timestamps and expire late. Every identity would need a log entry |
| Seed each node's directory before it starts | The operator must copy files to every machine and reproduce the placement |
| **Install each shard's snapshot in one replica of a running, empty cluster** | The shard counts must be equal |

The snapshot keeps its version vector. No log of the new cluster holds those streams, so the other replicas download the shard by the path that already repairs a lost disk. Resetting the vector would be wrong: a replica that later lost its disk would replay the log from the start, and believe it was complete.

Records refer to fields by number, and numbers depend on the order of schema changes. The restore repeats that order with ordinary `PUT` requests, so the Raft group needs no new command. The node then checks the numbering and replaces the snapshot's catalog with its own.

[Backups to S3](backup-to-s3.md) has the throughput. Chunks travel as base64 in JSON, which reuses the client's TLS and tokens and costs a third more bytes.
