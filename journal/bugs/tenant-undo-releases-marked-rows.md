# A tenant's undo is denied its own held rows after its marks

State: partly fixed

- Group: Lost data and wrong answers
- Trigger: A user without `read-held` runs `purge undo`, and one of its purges leaves the history before its rows are read
- Effect: The undo fails after its marks, and the rows are lost unless another user repeats it within an hour
- Workaround: Grant `read-held` before an undo, or repeat it at once as an administrator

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

**What is left:** The user's own undo still fails, as do its reruns, and the rows are lost if no user with `read-held` repeats it in time. Left to try: let an undo read
the rows that its own marks name, which is an exception to `read-held`.

**Test:** `TestUndoOfATenantKeepsTheRowsOfThePurgesThatItMarks` in `internal/cli`. It requires the rows after the administrator's rerun, and the user's exit code is its expected failure.
`TestUndoKeepsItsHoldIfAMarkIsDenied` has the revocation.

**Cost:** After a denial or revocation during the marks or loads, the holds delay erasure in their spans for up to an hour.
