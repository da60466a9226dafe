# Queries for a rank profile that is not indexed yet

**Problem.** A changed profile falls back on its previous definition. An added one had none, so above 200,000 entities on a node its answers were blank
until the index was built. That also hit feeds that name no profile, when a `PUT` replaced the default or added the first profile.

| Option | Result |
|---|---|
| Scan at any size | The time grows with the collection, and soon exceeds a feed's deadline |
| The `PUT` waits until the index exists | A large build outlasts the clients' 15 s timeout, and feeds that use the default do not wait for the `PUT` |
| Rank by the earlier default, unmarked | An answer for one profile would silently be that of another |
| Wait up to 10 s, and until the index exists rank by the earlier default and name every shard as stale | Built in 473714f, and removed. The benchmark's checker rejected 231 such answers while eight profiles were indexed. It was right: their scores were those of a profile that the query had not named, and no shard was stale |
| Wait up to 10 s, and rank by the earlier default only meanwhile | Chosen. The change is not acknowledged yet, so both defaults are valid |

A feed that uses a new profile before its index exists is blank unless [a scan](bugs/new-profile-is-blank-until-indexed.md) meets its deadline, and says which shards it lacks.

On version 0.3.0, `feeddb bench --items 3000000 --nodes-per-region 3 --rate 2000 --scenario eight-profiles,new-profile,profile-change` had no wrong or blank answer in one run.
