# `verify` and the default restore refuse a repository just after a take-over

State: fixed

**Found by:** a model tester of the fixes for the backup repository and take-overs.

**How it showed:** A cluster took over from one that was lost 35 s earlier. A `backup verify` right after that failed, because the rows led the ledger by over 30 s.
That ended with the new writer's second round, so it would last for good if that writer were lost first.

**Cause:** The restored rows count as covered at the end of the restore, while `ledger_timestamp` is still the previous writer's.

**Fix:** The comparison starts from the later of the two. A restored cluster has no purge, rule or setting but the ledger's when it opens.

**Test:** `TestRepositoryIsRestorableAsSoonAsATakeOverIsComplete` in `internal/simulation`.

**Cost:** None.
