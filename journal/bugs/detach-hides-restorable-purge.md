# After `backup detach`, a receipt said plain `erased` although a restore returned its rows

State: fixed

**Found by:** a model tester of the console, on release 0.13.0.

**How it showed:** A purge committed while the repository was unreachable. After `backup detach`, the console turned green and `purge status` dropped its line on backups. A restore from that repository returned the rows.
Recorded purges lost their note too, just as their files stopped expiring.

**Cause:** Receipts described only the attached repository, and a detachment left no record.

**Fix:** Each detachment, also by `recover --detach-backup` or after a take-over, first stores the URL and two timestamps in the setting `detached_backups`. Receipts list those repositories under `backups`, later purges too.
`backup detach` names the purges that the ledger lacks, and `--deleted` removes the record. The state stays `erased`, and `purge wait` still ends: that is what a detachment is for.

Rejected by reading: listing only the purges before the detachment, because a restore returns the rows of later ones just as well. A field in the attachment would be atomic, but recovery and release 0.13.0 take a nonempty setting for an attachment.

A repository that a node of release 0.13.0 detached has no record.

**Test:** `TestReceiptsListADetachedRepositoryUntilItIsDeleted` in `internal/cli`, and the end of `TestConsoleFollowsAReceiptAsPurgeStatusDoes` in `internal/server`.

**Cost:** One more change of a setting for each detachment.
