# Three of 100,000 seeds lose availability

Not fixed. None of them loses a write or gives a wrong answer. They are from `TestSeeds` at `9a315c65`, and the causes below were read from their events and the code, not confirmed by a fix.

| Seed | What happens | Probable cause | A fix would |
|---|---|---|---|
| 86483 | A node with a corrupt log refuses to start, and says that the log belongs to another node | The damage removed the record of one of its two replicas. The other is the only replica of some other node, which `CheckLogOwner` takes for a swapped directory | Skip that check for a log whose directory names its owner |
| 88657 | A node calls a shard stale just after a move has given it that shard | A replica that joins now needs [a proof from after its creation](../reading-own-writes.md#moves), and can be activated before it has one | Activate it only once it is current |
| 91185 | A cut-off region of two machines refuses writes with `not_ready` | Both restarted as the split began, and one clock was 5 hours ahead. Two clocks that disagree give no cluster time | Need a third clock |

## Tests

`TestKnownIssueCorruptLogIsTakenForAnotherNodes`, `TestKnownIssueMovedShardIsBrieflyStale` and `TestKnownIssueRestartedPairWithAWrongClockRefusesWrites`.
