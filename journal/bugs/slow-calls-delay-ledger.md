# Slow calls of the repository during a handover delay the ledger beyond 30 s

State: partly fixed

- Group: Lost data and wrong answers
- Trigger: The backup repository refuses the node that records purges, and answers its substitute slowly
- Effect: If the cluster is lost then, a restore can miss purges that are over 30 s old
- Workaround: Repair the node that `status` names

**Found by:** a model developer, who ran `TestLeaderHandsOverIfOnlySomeOfItsFilesAreRefused/segments` on other seeds. Another reproduced it on real processes.

**How it showed:** The repository refuses the segments of the directory's leader, and is slow for its successor. `ledger_timestamp` then gets over 30 s old.
If the cluster is lost then, the default restore can be refused, and one with `--allow-stale` lacks the purges of that time.

| Three processes | Time without a segment, before | After |
|---|---|---|
| Each call takes 0.4 s, and 80 segments follow the checkpoint | Over 38 s; the restore was refused (1 run) | 14.5 s (1 run) |
| Six reads in sequence take 3.5 s each | 32.9 s (2 runs) | 27.0 s (1 run) |

| Cause | Fix |
|---|---|
| The new writer read the segments since the checkpoint, up to 128, one after another. An ordinary latency sufficed, and each read could be the slow one. The simulation hid that, because it delays a whole load once. | It reads those through `head` concurrently. |
| An idle writer appended every 10 s. Only an append reveals the fault, so a third of the bound had passed before the handover began. | Under a schedule, each round that advances `ledger_timestamp` appends. That replaces an earlier fix, which appended after a slow call. |
| A failed append was repeated once. If a peer's probe had finished first, that repetition preceded the node's own probe and proved no fault. The next one waited for a load of the ledger. | The append is repeated after each of the two probes. |

**What is left:** On real processes the new writer starts about 6 s after the last segment, whose survey is 2 s older. That leaves 22 s for its calls: 11 in sequence, and one more for each further 16 segments.
No bound holds for every latency of the repository, because an append must follow a load.
In the simulation, whose consensus is 20 times slower relative to the intervals, two calls of 9 s still give 31 s instead of 37 s.

A [substitute](../substitute-writers.md) replaces the handover from cluster version 7, but also loads the ledger first. Two further steps were not built. A handover without the 3 s wait would restrict a node for a minute after two failed requests. A second survey in each round would gain 2 s, and double the messages to all shards.

**Test:** `TestLoadReadsTheSegmentsThroughTheHeadConcurrently` in `internal/backup/repository`. `TestHandoverLeavesTheLedgerTimeForTwoSlowCalls`, `TestRefusedSegmentCausesAHandoverWithoutLoadingTheLedger`
and `TestLedgerCatchesUpAfterASlowCall` in `internal/simulation`. `TestLedgerKeepsItsBoundIfSlowCallsFollowAHandover` is expected to fail.

**Cost:** Under a schedule, an idle cluster appends every 2 s instead of every 8 to 10 s, as one with frequent purges did already. Each append is four requests and two writes of the directory, and checkpoints follow sooner.
A take-over whose requests take about 2 s or more [no longer fences an idle writer that runs](slow-take-over-never-fences.md).
A recovery from disks that were rolled back by a few seconds more often finds its directory older than the ledger, so that a span waits for its new base.
`TestChangeFilesCoverTwoSuccessorsThatHaveNoBase` met that case on 9 of 40 seeds instead of 1, and now waits for the ledger first.
A model tester found that the old test demanded more than the manual promises, and that the wait loses the case of a current directory, which `TestChangeFilesCoverASuccessorWhoseDirectoryIsCurrent` restores.
On real processes with snapshots of 2 s, the successor's writes waited for a base in 6 of 6 runs, against 7 of 12 before. With snapshots of 6 s, they waited in neither release.
A failed append has one more attempt. After a failed repetition, the writer waits until 4 s after the first failure before it loads the ledger again.
