# One item with many keywords prevented all proofs of summed boosts

The bound of an item's summed boosts counts as many topics as any item of the node has ever had. One item with ten keywords thus raised it from three boosts to ten. No top tier proved such pages
any more, and nodes scanned further down the ranking, until a restart without that item.

| Option | Outcome |
|---|---|
| A count for each range of scores | Not built. Such an item can belong in a page from any score |
| A count for each keyword | Not built. The item may have just the popular ones |
| List up to 64 such items, read them in each search, and copy them to every top tier | Chosen. The protocol did not change, since the counts already describe only the entities that a copy lacks |

The first version kept a slot listed after its entity was removed. Which entity reuses a slot depends on a random seed, so `TestSeedReplaysExactly` failed. A removal now unlists it.
An entity that merely loses its keywords stays listed, and a 65th raises the count for good.

Tests: `TestEntityWithManyKeywordsIsCopiedAndPreventsNoProof` and `TestEntitiesWithManyKeywordsAreFoundAndLoosenNoBound`.
