# A router's top tier took many times its size with many collections

## Symptom

With 256 collections of 500 entities, each queried in turn, a router with `top-tier-mib` of 80 was 1,055 MiB resident. No answer was wrong.

## Cause and fix

The setting bounded only the rules, by the estimated sizes of their entities. An index takes about 4 MiB with a few hundred entities, because each of its 128 stripes
has pages of its own, and its memtable has a fixed size. A collection's index also stayed after its last rule had expired.

A copy's indexes now use 8 stripes. What an empty one still takes counts against the setting, a collection without room gets no rule, and an index with neither a rule nor an entity
is dropped. The same router is then 90 MiB resident, and copies 26 collections. The others are answered by the storage nodes.

Sharing one index among small collections would copy all 256. It was not built, because every slot, row and ranking assumes one schema.

## Test

`TestManySmallCollectionsKeepToTheSize`.
