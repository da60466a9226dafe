# Soak test of reclamation

Unit tests showed that each kind of garbage is reclaimed, but not that a process stops growing. The soak writes 2,000 ops/s to
5,000 entities on six storage nodes and three routers, on a busy 2-core machine. Each op leaves an identity, an element with a
one-minute `ttl` and a tombstone, and the retry window is one minute.

`go test ./internal/server -run LevelOff -soak 30m -timeout 40m -v`

| Resident MiB of all nodes, at minute | 5 | 10 | 15 | 18 | 25 | 30 |
|---|---|---|---|---|---|---|
| First run | 713 | 778 | 789 | 812 | | |
| With the fix below | 654 | 673 | 667 | 662 | 635 | 631 |

The first run was stopped at 18 minutes because memory still rose by about 8 MiB a minute. A heap profile pointed at the cache of
viewers' lists. A list was reloaded without its expired elements when it was read, so one that was only written kept them until the
cache was full. 6bd8670 drops such a list at the first write after an expiry. The test's 15% bound might not have caught so slow a leak.

Disk use is a sawtooth between 154 and 323 MiB with no trend, because a log segment is deleted whole.
