# First use

The question was whether a new team can use feeddb from `docs/` and `--help` alone. A model that had not read the source scripted
these trials and ran them once, on a busy 2-core machine, with no load on the cluster.

## Obstacles

| Obstacle | Fix |
|---|---|
| Restoring an older backup into a cluster with later data printed nothing, and was interrupted after 50 s. A shard that *included* the snapshot counted as restored, so the digest comparison retried toward its 10-minute timeout | A shard with any entry beyond the snapshot is refused at upload |
| `--filter creator==mia` searched for `=mia`, and gave 0 hits and no error | `==` means `=` in filters and sources |
| `feeddb backup` said only "accepts 1 arg(s)" | Every wrong argument count prints the usage line |
| `feeddb local kil a --dir x` blamed `--dir` | It names the unknown subcommand and lists the valid ones |
| A missing CA file or token named no flag, and `http://` for a TLS router or a peer port gave only "EOF" | The errors name the flag or the likely causes |
| A graceful restart logged nothing, so it looked like a crash | A node logs `shutting down` with the cause |
| `/v1/backup/*` was absent from `openapi.yaml`. Adding it to the conformance test showed that an old `as_of` gave 500 | Described and tested; that input gives 400 |
| `api.md` said to resend an entity's later ops, but those with an `op_id` are discarded as duplicates, which leaves the older value | It gives the clients' procedure |
| The runbook restarted the unit `feeddb` instead of `feeddb@ID`, and added a node without generating its certificate | Corrected |
| Undocumented: the slow-query log, comparison by hash, that a text without words matches everything, and that a proposed profile rewards dislikes | Documented |

Left as they are: there is no `feeddb schema list` (`GET /v1/status` names the collections), and the default table of
`feeddb query` is wider than a terminal for 15 fields (`--fields` narrows it).

## What worked unchanged

- The tutorial, and two real CSV files of trending videos with a proposed schema, queried through curl, the CLI and both clients.
- Six secured nodes on loopback: the three token levels, 404 for profiles and fault controls, refusal to listen on all interfaces
  without credentials, no token in any log, a graceful restart, and adding a seventh node.
- `safe-to-stop`, add, drain, explain, the slow-query log, metrics, the status page, backup and restore, and the errors for a port
  or a directory in use.
- `feeddb local` with the default size and network: restarts on an old and on an emptied directory, six concurrent commands, a
  partition of a node and of a region, and reopening. 2,000 distinct increments, 1,000 of them resent, summed to 2,000, and the
  digests agreed. The first batch after the node's partition gave 503 with 159 of 500 outcomes unknown; its resend succeeded.

Not tried: the Debian package, systemd, the container and the status page's buttons.
