# A voter's recovery can leave the group without a leader for over 2.5 s

`TestLostRegionIsReplaced` failed once with `schema_leader_unreachable`. The machine was loaded, which was the first suspect, but the same effect needs no load.

A new voter that cannot hear all others ends its fence by raising the term, which deposes the leader. Nobody then campaigned before an election timeout,
which is 5 to 9 ticks of 250 ms. The voters tick at the same instants of the wall clock, so two that draw the same timeout split the vote, and wait again.
A router refuses a change after 10 ticks. The log of the failed run was not kept, so that this was its cause is an inference.

| Six voters, one dead and one restarted; 200 seeds | Ticks without a leader |
|---|---|
| Before | 5 to 8 in 190 seeds, and 10 to 17 in 10 |
| The deposed leader campaigns at its next tick | At most 2 |

It has the newest log, and is the only candidate. A campaign starts with a pre-vote, so it cannot disturb a leader that the others have. `TestRecoveryBesideSilentVotersKeepsALeader` has these seeds.
A leader that dies is still replaced by timeouts, and a split vote can then outlast a router's search.
