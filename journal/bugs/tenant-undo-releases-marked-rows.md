# A tenant's undo is denied its own held rows after its marks

State: partly fixed

**Found by:** a model tester of the fixes for undos. Release 0.11.0 has it too.

**How it showed:** A user without `read-held` ran `purge undo POLICY_ID`, which marked all purges. One left the history before its rows were read. The command exited with 6
and released its holds, so an administrator's rerun returned only 5 of 215 rows. With 12 busy shards and a backup repository, over 3,000 rows were missing in three of three runs.

**Cause:** A read below the history needs `read-held`, also under the undo's own hold, and nothing checks that before the marks. Any denial released the holds.

**Fix:** Unless its user is an administrator, `purge undo` copies the rows to a temporary file before it marks their purges, and loads them from there. No call shows whether
a user has `read-held`, so all other users do that. A purge whose read is denied as too old is omitted, and not marked. If that happens during the copy, the undo keeps its holds and exits with 4.
From the first change on, [any failure keeps the holds](import-releases-hold.md). The first version of that began after the last mark, and another model tester lost 320 rows by a revocation between two marks.

Rejected by reading: a margin before the end of the history depends on timing; requiring `read-held` refuses undos that work today; and reads under the undo's own hold would weaken `read-held`.

**What is left:** The copy ends with the process. If the undo is killed or fails after its marks, and a marked purge then leaves the history, that user's rerun loads only the other purges, exits with 2 and names it.
Its rows are lost unless a user with `read-held` repeats the command within an hour. Only an exception to `read-held` could change that.

**Test:** The four tests of `internal/cli/tenant_undo_test.go`. The exit code in `TestRerunOfATenantLoadsThePurgesThatItMayRead` is the expected failure. A rate limit now delays the copy,
so the first test waits in an outage of the repository instead. On real processes, an undo that was paused after its first mark for longer than the history returned 320 of 320 rows, and 0 before.
With 12 busy shards, no row of an undone purge is missing.

**Cost:** Such an undo needs temporary space for its rows, and changes nothing without it. It loads them in one stream instead of up to eight, after it has read them all.
After a failure, the holds delay erasure in their spans for up to an hour.
