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

Left as it is: the default table of `feeddb query` is wider than a terminal for 15 fields (`--fields` narrows it).

## What worked unchanged

- The tutorial, and two real CSV files of trending videos with a proposed schema, queried through curl, the CLI and both clients.
- Six secured nodes on loopback: the three token levels, 404 for profiles and fault controls, refusal to listen on all interfaces
  without credentials, no token in any log, a graceful restart, and adding a seventh node.
- `safe-to-stop`, add, drain, explain, the slow-query log, metrics, the status page, backup and restore, and the errors for a port
  or a directory in use.
- `feeddb local` with the default size and network: restarts on an old and on an emptied directory, six concurrent commands, a
  partition of a node and of a region, and reopening. 2,000 distinct increments, 1,000 of them resent, summed to 2,000, and the
  digests agreed. The first batch after the node's partition gave 503 with 159 of 500 outcomes unknown; its resend succeeded.

## Second trial: packages, the status page and monitoring

Another model, which had not read the Go source, ran these once on Debian 12.

| Trial | Result |
|---|---|
| `packaging/release.sh`, `dpkg -i`, the demo from another directory, `dpkg -P` | Works. The installed pages linked to the alert rules, the dashboard and `openapi.yaml`, which the package lacked. It now has them |
| `systemd-analyze verify feeddb@a-1.service` | No finding |
| The page's kill, cut-off, heal and restart buttons in headless Chromium | 85 shards missing after the kill, the other 171 stale after the cut-off, healthy after heal and restart. The serving router's own kill button is disabled. No console error |
| `pip install` of the client, then the documented example | Works with Debian's `setuptools` and `--no-build-isolation`, which the page now mentions. An isolated build was not tried |
| Prometheus 2.42 scraping the demo | All 12 rules and the dashboard's 26 queries evaluate. 25 return series; the other lists open breakers, and none was open |
| Finding the collections of a running cluster | No command did that. `feeddb schema list` does |

Not tried: Grafana, which was available from neither Debian nor conda-forge; a running systemd; the container; macOS.
