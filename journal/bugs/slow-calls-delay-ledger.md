# Slow calls of the repository during a handover delay the ledger beyond 30 s

State: partly fixed

**Found by:** a model developer, who ran `TestLeaderHandsOverIfOnlySomeOfItsFilesAreRefused/segments` on other seeds. It was not run on real processes.

**How it showed:** The repository refuses the segments of the directory's leader, and one call in a hundred takes up to 10 s. On about one seed in a hundred, `ledger_timestamp` was over 30 s old.
If the cluster is lost then, the default restore can be refused, and one with `--allow-stale` lacks the purges of that time.

| Cause | Fix |
|---|---|
| A failed append was repeated once. If a peer's probe had finished first, that repetition preceded the node's own probe and proved no fault. The next one waited for a load of the ledger. | The append is repeated after each of the two probes. |
| The segment after a slow call has the survey from before it, and 10 s without a segment followed. One call of 10 s left the ledger over 20 s behind. | A round appends if that advances `ledger_timestamp` by 10 s. |

**What is left:** The idle period and the handover take about 18 s. The old and the new writer make their calls in sequence, so one or two calls of 8 to 10 s then exceed the bound.
The test still fails so on 4 of 300 seeds, which is no measurable gain over the 1 of 89 before. No fix was tried for that. A shorter idle period would leave room for one slow call, at the cost of more segments.
No bound holds for every latency of the repository.

**Test:** `TestRefusedSegmentCausesAHandoverWithoutLoadingTheLedger` and `TestLedgerCatchesUpAfterASlowCall` in `internal/simulation`. `TestLedgerKeepsItsBoundIfSlowCallsFollowAHandover` is expected to fail.

**Cost:** One more attempt of a failed append, and one more segment after a slow call. After a failed repetition, the writer also waits until 4 s after the first failure before it loads the ledger again.
