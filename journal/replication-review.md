# Review of replication and the cutoff fence

## Problem

The Raft core, its host, the [cutoff fence](cutoff-fence.md) and read confirmation per node were new, and tested only by their authors.
This model-labelled review read them against the promises of `docs/semantics.md`, and injected bugs into them.

## Found by reading

Each has a test that fails without its fix.

| Fault | Fix | Test |
|---|---|---|
| A leader got the floor with the acknowledgement that ended a move, checkpointed the new descriptor, and crashed before its next log sync. It then won an election without any holder of the floor, and stamped a later put 58 s below a cutoff. | A checkpoint waits until the floor is durable. | `TestEndOfAMoveIsNotDurableBeforeTheFloor` |
| Two leaders gave different rejoins one checksum, which disables the poll's guard against a voter that loses its floor. Only the collision was reproduced. | An unapplied rejoin counts by its term and index. | `TestRejoinsOfDifferentLeadersHaveDifferentChecksums` |
| A leader that started under clocks that were ahead ended the history. | It takes an overdue GC threshold for a forward step. | `TestHistoryOutlastsAStartUnderClocksThatAreAhead` |

The last fix has two costs. After a long outage, erasure catches up as much as an hour later. And each such leader still takes one regular
GC step, an eighth of the history: without that, frequent restarts would stop erasure. A first version recomputed the overdue time at each
sweep, so that the threshold caught up by one step every 500 ms.

Reading found no fault in these. For the last three, no test was added and no bug injected.

| Part | Suspicion | Why it does not hold |
|---|---|---|
| Raft core | A commit index from a peer makes a follower acknowledge entries that its deposed leader lacks. | That leader's quorum still needs a voter of the later term. |
| Request expiry | A leader without a clock reference refuses valid IDs. | `checkLeader` answers first, with a retryable error. |
| Read confirmation | A grant outlives its replica or its process. | Closing ends the epoch, which names the boot. |
| Direct log writes | A killed process's write completes after its successor has read the log. | Linux waits for asynchronous I/O before the process releases its files. This was not tested. |
| Deletion vectors and span summaries | A late cross-shard write races with a draft that reads an older summary. | One lock removes both. |
| Sealed results | A superseded record returns after a restart, once its successor has expired. | Its segment is then below the bound too, and is rewritten. |

## Injected bugs

[experiments/mutants](../experiments/mutants/README.md) has them, and the runner. They were chosen, not sampled.

| Part | Injected | Passed the first tests | Now killed | Harmless |
|---|---|---|---|---|
| Raft core | 28 | 4, the core's own | 28 | 0 |
| Host | 14 | 8 of 11 that were run, 300 seeds | 13 | 1 |
| Read confirmation | 8 | 2, about 190 seeds | 7 | 1 |
| Cutoff fence | 10 | Not measured | 10 | 0 |

The scenarios and the tests of `store` were not run on the survivors, and may have killed some. The worst gap was that **a vote that was
never stored** passed the core's random schedules, its oracle and the seeds: a second vote needs a crash within one election. Both now check
that a sent vote is durable, and the simulation that an applied entry is synced. Each fails within ten seeds. The other survivors got scripts.

The two harmless ones are not in the list:

- A leader counts a confirmation that it requested in an earlier term. Rounds belong to the node, so the reply is still later than the
  read, and its sender was in an even lower term.
- The erasure of any voter, not only the outgoing one, ends a joint configuration. Only a later move can have removed that voter.

## Known bugs and CI's seeds

Each was put back alone at `7582425`. The seeds are the first three of one profile that fail, among CI's 32,000, and they pass without the bug.
Other profiles were not run. The seeds of the four new profiles all pass without a bug.

| Bug | Profile | Seeds | Before the profile |
|---|---|---|---|
| A recovery candidate counts votes for its earlier incarnation | `repeated-recovery`, new | 5,142; 6,151; 6,869 | `rollbacks`: 1,238; 11,173; 24,953 |
| A removed replica discards a logged split | `lagging-splits` | 7,627; 8,180; 9,908 | |
| A snapshot skips a logged split | `lagging-splits` | 92; 468; 1,055 | |
| A receipt answers a rerun before the participants are ordered | `shards-ahead`, new | 123; 243; 708 | |
| A leader ignores a floor beyond the maximum clock offset | `clocks` | 8; 82; 2,426 | |
| A receipt ignores a restored disk whose node has stopped | `late-restores`, new | 204; 249; 444 | One of 600 |
| An unverified replica keeps a dead leader | `lost-leaders`, new | 1,972; 2,320; 2,932 | Over 31,000 |

A wrong guess: the early receipt passed every seed of `commits`, which seemed to need shards that are further ahead. It passed those of
`shards-ahead` too. A rerun now compares its values at the commit timestamp, and that read waits for the participants. The mutant removes both.

## The simulation's clocks

A shard that wrong clocks had moved a day ahead made its seed simulate that day before the erasure check. The true time now steps forward
instead. Seed 193 showed that one wrong clock does the same to a cluster with fewer than three founders, so those seeds step too.
