# A recovery counted a prepared purge as kept by a log that no longer decided it

State: fixed

**Found by:** a model tester of the clients' record, by reading. It was reproduced only in a test of the plan.

**How it showed:** A participant's log had a purge prepared, and had lost its resolution. An older log of the home key still had the purge pending: a parent before or with its split, or the source of a merge.
The plan counted the purge as kept. The home key's newer log had finished it, so the participant would be told to abort, and its rows would stay.

**Cause:** `recordKeptPurges` joined the pending purges of all selected logs, whichever of them got the home key.

**Fix:** A log reports the home key of each pending purge, which counts only in the newest log that has that key. A node of release 0.11.0 reports none, and neither does a log without a checkpoint
that starts after the write. Their purges count as before.

**Test:** `TestPurgeIsPendingOnlyInTheLogThatKeepsItsHomeKey` in `internal/recovery`.

**Cost:** One key for each pending purge in a report. Nothing is stored.
