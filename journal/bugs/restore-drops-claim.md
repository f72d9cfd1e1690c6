# After a restore, the rerun of a purge that the ledger lacked removed newer rows

State: fixed

**Found by:** a model that reviewed the design, for an interrupted purge, and a model tester who followed the manual, for the purges above `Purges through`.

**How it showed:** The name was free in the restored cluster. The rerun took a new cutoff, and removed restored rows that were written after the first run.

**Cause:** The ledger has no open claims, and lacks the receipts of the last seconds. The restored cluster took an absent name for one that had never run.

**Fix:** As after a recovery, an unknown name needs an explicit cutoff until `recover finish`. Erasure and retention continue meanwhile. A claim from before the restore counts as unknown too.

Copying open claims, or restoring no later than the ledger, would only narrow the loss: the last claims never reach the repository, unless every named purge waits for it.

**Test:** `TestUnknownNameNeedsAnExplicitCutoffUntilTheRestoreIsFinished` and `TestClaimFromBeforeARestoreRemovesNoRestoredRow` in `internal/simulation`, and `TestRestoreListsPartialBatchesAndRefusesNewNamesUntilItIsFinished` in `internal/cli`.

**Cost:** One more step in each restore, before which new named purges with a default cutoff are refused. After that step, [a lost name is free](recovered-directory-loses-names.md).
