# A restored cluster's receipts omitted the repositories that its source had detached

State: fixed

**Found by:** a model tester of the fix for [detached repositories](detach-hides-restorable-purge.md), before its release.

**How it showed:** A cluster detached one repository and scheduled another, as it must to encrypt its backups. After a restore from the second, no receipt listed the first,
although a restore from that returns the rows of every later purge.

**Cause:** The list is a setting of the directory, and the ledger did not copy it.

**Fix:** It is one of `copiedSettings`. Release 0.13.0 ignores it in a ledger. A recovery needs no merge: a directory that has the new attachment has the earlier detachment.

**Test:** `TestRestoredClusterListsTheDetachedRepositoriesOfItsSource` in `internal/cli`.

**Cost:** None.
