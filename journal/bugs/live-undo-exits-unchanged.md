# A live undo exited with 5, "not applied", after it had marked its purge

State: fixed

**Found by:** a model tester of restores.

**How it showed:** The repository refused writes from just after the mark of `backup restore --live --undo NAME`. The command exited with 5, but the purge was `undone` and no row had returned.

**Cause:** The first page marked the purge, and its load failed with `UNAVAILABLE`. The client repeated the page, whose check of the ledger then failed with `PRECONDITION_FAILED`.
The command converted that code only if `--undo` named a policy.

**Fix:** After its dry runs, every live undo exits with 4 for that code.

**Test:** `TestLiveUndoWhoseFirstPageFindsAnOutageHasAnUnknownOutcome` in `internal/cli`. Its outage begins before the mark, which gives the command the same error. The outage after the mark was rerun on real processes.

**Cost:** An outage that begins between the dry run and the mark also gives 4, although the purge is unmarked.
