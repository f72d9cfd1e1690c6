# A recovery that loses nothing gives up the purges of a merged shard with an old lineage

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** In a cluster that release 0.5.0 had recovered, a purge was `erased`, and its shard merged into the previous one. After a later `recover` it was
`given_up`, and its rerun was refused.

**Cause:** A receipt names the last recovery in the lineage of its shard. The merged shard has the target's lineage, and every plan was searched for
lineages that the receipt does not name.

**Fix:** Only the lineages of the first plan count, because all of their recoveries precede it. The state is computed from the plans, so such receipts
are right again after the upgrade. A mark that a backup's ledger has stored stays.

**Test:** `TestLineageOfALaterPlanGivesUpNoPurge` in `internal/recovery`.

**Cost:** None.
