# A tenant's undo was denied its own held rows after its marks

State: fixed

**Found by:** a model tester of the fixes for undos. Release 0.11.0 has it too.

**How it showed:** A user without `read-held` ran `purge undo POLICY_ID`, which marked all purges. One left the history before its rows were read. The command exited with 6
and released its holds, so an administrator's rerun returned only 5 of 215 rows. With 12 busy shards and a backup repository, over 3,000 rows were missing in three of three runs.

**Cause:** A read below the history needs `read-held`, also under the undo's own hold, and nothing checks that before the marks. Any denial released the holds.

**Fix:** A denial [keeps the holds](interrupted-copy-releases-hold.md), as any other failure does, and [exits with 4](import-releases-hold.md) after a mark. An administrator's rerun within an hour then loads the rows.
The first version began after the last mark, and another model tester lost 320 rows by a revocation between two marks.

**Failed attempt:** Every user but an administrator copied the rows to an encrypted temporary file before the marks, and omitted the purges whose reads were denied. A paused undo then returned
320 of 320 rows. But the copy put a long step before the policy's stop and the marks, and a model tester found three regressions: [a failed copy released the holds](interrupted-copy-releases-hold.md),
[the policy kept purging](policy-runs-during-copy.md), and [a denied purge kept out the rows of marked ones](denied-purge-hides-marked-rows.md). Two lost rows for good, so the copy was removed.

Rejected by reading: a margin before the end of the history depends on timing, and requiring `read-held` refuses undos that work today.

**Failed attempt:** Every expiring hold let its owner read from the start of the history at its creation. `TestHeldRowsNeedTheirOwnPermission` failed, rightly: an exporter could keep reading rows that were purged before its export.

**Final fix:** From cluster version 7, only a hold with `is_for_undo` does that. It needs `read`, `write` and `range-delete` on its span, with which its owner could undo the purges there anyway.
The undo reads one row of each span after its holds and before its first change, which refuses a purge that had left the history before its hold.

**Test:** `TestUndoOfATenantKeepsTheRowsOfThePurgesThatItMarks` and `TestUndoOfATenantMarksNoPurgeThatLeavesTheHistoryAtThePrompt` in `internal/cli`. `TestUndoKeepsItsHoldIfAMarkIsDenied` has the revocation.

**Cost:** One more read for each distinct span. After a denial or revocation during the marks or loads, the holds delay erasure in their spans for up to an hour.
