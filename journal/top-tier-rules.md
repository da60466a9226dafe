# How many specific rules a top tier has

## Problem

A search that the top tier proves saves a call to each of 32 nodes. Real searches repeat, so the frequent ones should earn rules. Would far more than 500 rules pay?

## The most that rules can gain

An offline count drew a million searches, ranked those that have under 20 matches among 215,000 items, and tested another 250,000 against the most frequent. It is the share proven with a perfect choice of rules.

| Workload | No specific rule | 512 | 4,096 | 50,000 |
|---|---|---|---|---|
| Standard, 2 billion items | 32.1% | 32.2% | 33.0% | 35.4% |
| `--real-text`, 10 million items | 16.0% | 45.5% | 56.0% | 67.4% |
| `--real-text`, 2 billion items | 19.2% | 38.4% | 46.2% | 55.4% |

More rules were not built. A rule needs 6 entities from each node, or chance gives one node a bound above the page. With 32 nodes that is 54 KB, so 4,096 rules take 220 MB, for an eighth fewer calls
under real text and none under the standard workload. Polls and updates would also have to carry changes of the rules and bounds, and not all of them.

## The rules that there was room for did not arise

Real processes: a router, 4 storage nodes, 4 million items of real text and 2,000 searches a second, measured from 50 s after the router's start, on 4 shared cores.

| Design | Rules | Proven | Calls a search | Storage cores: median; worst |
|---|---|---|---|---|
| Before | 169 to 178 | 42.1% | 2.31 | 0.39; 0.40 |
| A window of 30 s | 496 | 48.2% | 2.08 | 0.58; 0.65 |
| That, with fewer sweeps | 496 | 48.2% | 2.07 | 0.36; 0.47 |

Each row is three runs on a busy machine. The first two rows alternated for two runs each, and the others followed. The CPU gain of the saved calls is within the noise with 4 nodes.

A window of misses ended after 4,096 of them, which was 3 s, so a search had to come about once a second. Specific rules now have a window of 30 s with exact counts, and are kept that long when memory is short.
Under the standard workload the 512th most frequent unproven search is 6 in a million, which earns no rule in either window. That workload was not run again.

The longer window alone was a loss. With every rule in use one is replaced each second, and each removal made every node read all members of the copy to find those to evict.
A sweep now waits until a 32nd of the copy may be unneeded.
