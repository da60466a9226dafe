# Compatibility of 0.4.0

```sh
python3 scripts/compatibility/check.py /tmp/compatibility    # About 7 minutes on five cores
```

It builds 0.1.0 (9d24a50), 0.2.0 (5e376a5), 0.3.0 (88cf0e3) and the working tree, and uses them through their commands and HTTP. The expected values come from the script's own record of its ops.
All checks passed on d5ffb4b9, in one run on five shared cores.

## Rolling upgrade from 0.3.0

A cluster of 9 storage nodes, 6 routers and 32 shards is upgraded by the [runbook](../docs/runbook.md#upgrade-from-030). Nine writers use 0.3.0's Python client throughout, and until 10 s after the op format is raised.
Each batch changes an item and hides another from a viewer. The next query, through either router of the region, must show both or name the shard.

| | Count |
|---|---|
| Acknowledged ops, each of which every region's export then had exactly once | 113,124 |
| Failed writes | 0 |
| Writes that the next query showed | 18,811 |
| Writes that it lacked, and named their shard | 5 |
| **Writes that it lacked without that** | **0** |
| Queries without a response. They are not repeated, and also go to a router that is restarting | 19 |

The check failed at first, for [three reasons](bugs/upgrade-hides-immediate-writes.md). Four further runs with those fixes missed no write either.

One run by hand stayed in the mixed state, before those fixes. It replaced a disk, added and drained a node, paused and isolated one, and cut off a region. None of 150,516 ops was lost.
One of 25,016 writes was missed while a shard moved, since the fences of moves need op format 4.

## Clients and commands of 0.3.0

0.3.0's own tests ran with this version as the executable of their clusters: those of the Python client, the commands, import, backup, the API's conformance, the server and the NATS consumer. The Go client is used in most of them.
145 tests and subtests passed, none failed, and 10 skipped themselves, as known issues and the soak test do. Some of the 145 use no cluster.

One input is changed: `"type": "vector"` was the example of an unknown type. 0.3.0 had no TypeScript client.

## Data directories and backups

Each release writes 40,000 entities with nine field types, and increments, removes, deletes and purges. It restarts once, takes a backup halfway, and is killed during a split in which both sides have written.
This version opens the directories, restarts on them, and restores the backup into a new cluster.
In each region the export must equal the expected entities, and a feed and a search the expected 500 hits. Every increment is then sent again, and must change nothing.

| Written by | Visible entities in the directories | In the backup | Differences |
|---|---|---|---|
| 0.1.0 | 35,966 | 17,984 | 0 |
| 0.2.0 | 35,966 | 17,984 | 0 |
| 0.3.0 | 35,966 | 17,984 | 0 |

## Not covered

The upgrade ran without TLS, readers, or nodes that have both roles. The stored data has no `ttl`, retention or decayed counter; the archives of `internal/lab/upgrade` are a separate check.
