# Trial of early reads and of the paced catch-up

A model tester who wrote none of the code did this trial, and its judgements are model-labelled. Each cluster ran as processes on four shared cores of a machine with a load average of up to 160.
So only differences of several times count. The harnesses were overlays on `audit` and `internal/chaos`, and are not in the repository.

## Early reads

**[They](waits-without-a-gain.md) gave no wrong answer.** The audit ran 43 faults on seven nodes. In 33, the node that led most shards was cut off, either running or paused, or its peers' replies were held until after the election.
The others then acknowledged puts, cross-shard writes and purges, and six splits. Each write was followed by latest reads of its keys, sent directly to the old leader. The other ten faults were series of transfers.

| Build | Aimed reads | All reads, against what clients had sent and got back |
|---|---|---|
| With counters: at least 38,800 early executions, and 153 held responses discarded | None of 1,584 was answered with rows | 145,117, beside 70,373 writes. No violation |
| A mutant that responds without the confirmation, in 10 faults | 10 of 384 were | 10 violations of freshness, so the faults reach the mechanism |

**A revocation:** With mutual TLS, a user sent about 650 gets a second to the leader, which was then paused. The user's role was unassigned, a new value was written, and the leader resumed.
In ten rounds, all 6,433 answers to gets that were sent after the revocation were refusals. No get returned the new value, and 483 held responses were discarded.

**Not reached:** No held response was sent over 300 ms after its round had started, although the held replies aimed at that. No merge was aimed at.

## A rare `Prepare`

Its [own entry](one-round-commit.md#what-was-built-instead) changes only when a batch closes. The audit's load and the runs below had cross-shard writes throughout their faults, and showed no violation.
No fault was aimed at that entry, and the share of rare steps was not counted.

## A further failure during a catch-up

Five nodes with four shards took 5,000 rows/s, with incompressible messages of 1 KB. Two nodes paused for 10 s, and a third failed 200 ms after they had resumed. Each number is one round, and four of the first column also logged the pacer.
No checker found a violation, and every catch-up ended under that load. **But [the pacing](zone-return.md) stopped writes in two cases.**

| Longest write, s | As first built | Without pacing | A stricter quorum | And no charge for unpaced appends |
|---|---|---|---|---|
| No failure | 0.04 | | 0.07 | 0.02 |
| A node other than the hottest leader is killed | 0.22 | | | |
| A disk fills | 0.05 | | | |
| A disk stalls | **1.16, 1.16** | 0.05, 0.04 | 0.46, 0.03 | 0.35 |
| The hottest leader is killed | **7.5, 3.7, 2.6, 2.7,** 0.34 | 0.15, 0.13, 0.18, 0.10 | 0.31, 0.32, 0.25, 0.32 | 0.24, 0.22, 0.31, 0.20 |
| Time until both have caught up, in that last case | 7.8, 7.0, 8.3, 3.4, 0.6 | 0.4, 0.4, 0.5, 0.5 | **10.9, 20.3, 16.8,** 0.7 | 1.6, 1.6, 2.1, 2.4 |

A catch-up is paced only while a quorum exists without it, and that quorum counted followers that could not acknowledge:

- [A live follower with a stalled disk](bugs/catch-up-paced-behind-stalled-disks.md). It still counts until it is flagged.
- A new leader's lagging followers. Their `MatchIndex` is 0, and `IsUncached` is false for an index before the log. The first append to them waited for the pacer, and every commit waited for that append.
  The pacer had also been charged with the unpaced catch-up of the node's other shards, which made that wait last seconds. In the store's simulation it took 10.2 s, and 56 ms in the last column's build.

Commit `c341d968` fixes only the first case. The last two columns also count only followers in the state `Replicating`, which fixes the second.
The existing test of a second failure had one shard and kept its leader, so it met neither case. The last column's build was not measured on separate machines.
Without a failure, a catch-up took 1.5 to 6.1 s, and one of those three rounds installed ten snapshots.

## Second reading of changed tests

The reading covered the removed and modified lines of existing tests, invariants, scenarios and audit checks, up to `c341d968`. No check of an answer or of durability became weaker.

| Test | Change | Judgement |
|---|---|---|
| `TestRaisedTimeoutsDoNotDelayTheRelay` | Two pauses raise the timeout instead of one | As strict. It still requires a timeout above 5 s, and has the same limits |
| `TestStepsOfPlainCrossShardWritesShareEntries` | Ten writes precede the count, and the home shard may have 34 entries instead of 24 | **Weaker.** The uncounted writes follow from the design. The ten further entries are for their `Decide`, so each that precedes the count leaves room for an unbatched step. The participant's limit of 4 is unchanged |
| `TestAwaitedStepsWaitOnlyForATick` | Twenty writes instead of one | As strict. A new test has a tighter limit for a single write |
| `TestOverloadShedsTheLongestFlowAndThenTheOverdueCalls` | Overdue calls fail after 450 ms instead of 300 | **Weaker,** as is the product: it looks for them every 150 ms. Justified, because formerly some never failed |
| `TestCutoffWithoutARouteDoesNotWaitForPausedNodes` | The constant has a new name | The same 40 ms |
| `TestCycleIntervalFollowsTheRequestRate` | New rates | They follow the narrower hysteresis, whose gain [was not measured](waits-without-a-gain.md) |
| Four tests of undo commands, and nine cases of `TestFailedUndoKeepsItsHoldsAndNamesItsMarks` | Run only as at cluster version 6; the cases with `--drill` and `--take-over` only as jobs | **Narrower,** and justified: a job lacks those gaps, and has tests of a revocation, a denied stop and an outage. But no case covers those two flags at version 6 any more |
| `TestRecoveryKeepsAPurgeFromTheLogGapOfAMergedNeighbor` | The usual case must pass; the expected failure needs an injected loss | Stricter |
| Two tests of the loop's pacer, added that day | One removed, one an expected failure | Their rule was withdrawn, and [the bug](bugs/paced-neighbor-throttles-waiting-callers.md) is open |
| `TestFullFollowerRestartsAfterManyPurges` | Four followers and no allowed failure, but omitted under the race detector | Stricter. The omission is justified by its 20 minutes |
| The audit's erasure | A value may take 60 s instead of 10 to be found on three nodes before its purge | **Weaker,** but only a precondition. The search now also decodes Zstandard |
| The audit's late retry, and its freshness | An ID near its expiry may be refused; session reads have their own check | Justified. Neither case occurred before |
| `audit -short` | Omits the erasure deadline, the links and 13 of 21 faults | A new mode for the CI, which does not replace the full run |
| `one-full-disk`, the short `overload` and `lagging-follower`, two tests of leadership, three former expected failures | A fuller disk, real saturation, or new assertions | Stricter |
