# A tenant's undo is denied its own held rows after its marks

State: partly fixed

**Found by:** a model tester of the fixes for undos. Release 0.11.0 has it too.

**How it showed:** A user without `read-held` ran `purge undo POLICY_ID`, which marked all purges. One left the history before its rows were read. The command exited with 6
and released its holds, so an administrator's rerun returned only 5 of 215 rows. With 12 busy shards and a backup repository, over 3,000 rows were missing in three of three runs.

**Cause:** A read below the history needs `read-held`, also under the undo's own hold, and nothing checks that before the marks. Any denial released the holds.

**Fix:** From the first mark on, a denial keeps the holds, as any other failure does. An administrator's rerun within an hour then loads the rows.
The first version began after the last mark, and another model tester lost 320 rows by a revocation between two marks.

**What is left:** The user's own undo still fails, as do its reruns, and the rows are lost if no user with `read-held` repeats it in time. Left to try: without that permission, omit the
purges that are denied or about to leave the history; or let an undo read the rows that its own marks name.

**Test:** `TestUndoOfATenantKeepsTheRowsOfThePurgesThatItMarks` in `internal/cli`. It requires the rows after the administrator's rerun, and the user's exit code is its expected failure.
`TestUndoKeepsItsHoldIfAMarkIsDenied` has the revocation.

**Cost:** After a denial or revocation during the marks or loads, the holds delay erasure in their spans for up to an hour.
