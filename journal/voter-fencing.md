# Fencing Raft voters whose disks may have been rolled back

## Problem

Raft is safe only if a voter remembers its votes and acknowledgements. Suppose A and B commit a schema while C is cut off, and B
then restarts on an older disk. B and C are a majority, and neither has the schema: the next change forks it. Nothing on B's disk
shows that it is old, so every start has to be treated as a possible rollback.

## Options

The simulation runs the production voter on five nodes, three of them voters at a time, for 600 ticks with partitions, delayed and
duplicated messages, crashes around the disk write, power loss on all nodes, rollbacks, wipes and changes of voters.

| Rule after a start | Result |
| --- | --- |
| Fence only an empty disk | A fork, a lost value or two leaders in 25 of 100 seeds |
| Merge the state of a majority | The same in 21 of 100 seeds: the voter left out is the one that shared the forgotten quorum |
| Wait for a leader to catch the voter up | Not built. After power loss on all voters nobody may vote, so no leader ever appears |
| Merge the state of all other voters, which answer even while fenced | No violation, and progress after the faults end, in 200,000 seeds, after the fixes below |

The first two remain as planted bugs in the tests.

Among three voters the chosen rule costs availability: with one voter down, a restart of a second one stops schema changes. No rule among three voters
can avoid that, because it is exactly the scenario above as B and C see it. Two things limit the cost. A dead voter's role moves to
another node after the rebuild timeout, and an operator who knows that the disk is intact can run `feeddb node trust-disk`.

## What else the rule needed

- A vote or acknowledgement of the earlier incarnation can still be in the network when recovery reads the peers' state. Each
  message therefore echoes a token that the receiver draws again whenever the sender's incarnation changes.
- A recovered voter does not know whom it voted for, so it records a vote for itself in the highest term that it has seen.
- etcd's Raft draws election timeouts from `crypto/rand`, so a seed would not replay. Only leaders tick the library; a seeded timer
  outside it calls `Campaign` and `ForgetLeader`.

## What only many seeds found

The first version passed 3,000 seeds. Of 100,000, 18 failed. The four that were traced had two causes, both in changes of voters:

- A joining node held "my disk is empty" answers from before the group was formed. When it was later listed as a voter, it formed a
  second group. Now only the cluster's first voters form a group by themselves.
- The library lets a voter take part in elections until its removal is applied, but recovery does not wait for a removed voter. A
  term known only to it and to a rolled-back voter got a second leader. Elections now follow the newest configuration in the log.

That fix stalled 978 of 200,000 seeds: after two quick changes, one of the two remaining voters did not yet know that it was one.
A voter is now removed only once the others have the whole log. The last stalls came from a joining node that never asked again
after empty answers.

## Whole states as log entries

Entries hold the resulting state, not a command. The log is compacted at every commit, so a voter's disk is one small file and
recovery is one message per peer. Voters of different releases cannot derive different states from one entry. The cost is that each
change ships the whole state. Changes that arrive during a commit share the next entry.

## Refusals that are certain

A partition is silent, so a router that sends a change and hears nothing cannot say whether it took effect. It first asks the
voters to confirm leadership with a quorum, which changes nothing, and sends the change only to one that has. A router in the
minority therefore gets a certain `schema_leader_unreachable`, even in the second before the old leader notices that it is cut off.

## Recovery beside a dead voter

With three voters, one dead and one restarted left no leader, and so no rebuild, which was the only thing that would have moved the dead one's role.

| Option | Verdict |
| --- | --- |
| Remove a silent voter after a few seconds | Not built. The two that remain have no quorum if a split then moves |
| Move its role after a few seconds | Not built. A restart within those seconds, or one already under way, still stops the group |
| More voters, with the same rule | Not built. Waiting for all gets worse with each voter |
| More voters, and the records of enough of them to meet every quorum | Unsafe. A silent leader holds the forgotten acknowledgement, and commits with one that comes after the records were read |
| Send every voter's incarnation in every message | Not built. It changes each message, and random incarnations have no order |
| The same records, after their senders have moved to a new term | Chosen. It costs one election, so it starts only after 2 s without all answers |

The new term must be at least the last one in which the voter can have voted. Raft's pre-vote does not bound that: a candidate can
collect pre-votes for term after term from voters that stay behind. A voter now moves to a candidate's term before it answers a pre-vote.
Each of the two rules has a scripted test that fails without it.

Only unfenced voters count. Otherwise the two voters of a region that was restored from snapshots would confirm each other, and fork the schema with
a region that had been cut off, which three voters survived.

The planner aims at six voters in three regions, not five. With five, losing a region of two leaves three, and none of them can restart.
It adds the voters itself, so clusters created by 0.1.0 get them too.

## Losing a region while the group grows

The first version went from three voters to six by single additions. A test that removes a region after each message of that growth shows three ways to lose the leader for good.

| Cause | Fix |
| --- | --- |
| Among four voters in three regions, one region holds half. No order of additions avoids that | Raft's joint consensus. A direct step is unsafe: two of the three and four of the six can be disjoint |
| A voter was added while still fenced, and the two unfenced survivors were no blocking set | The leader waits until the joining voters have recovered. Six voters tolerate one exception, so the group also grows beside a dead region |
| A voter whose log lacked an addition ignored the added voter, which had the longest log | A vote request with a more up-to-date log is always considered. The candidate still discards the votes of removed voters |

The rules of recovery are the same; a joint configuration needs a blocking set in both of its halves.
Version 0.1.0 cannot read a joint configuration, so an upgraded cluster keeps its voters until the last node is upgraded.
