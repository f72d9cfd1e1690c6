# A rerun during a restore took a new cutoff

State: fixed

**Found by:** a model tester of the backups.

**How it showed:** The rerun found its name free before the receipt was copied, waited for the shards to open, and removed 100 restored rows. `purge status` and `seal list` answered from the partial copy too.

**Cause:** A restore closed only the reads and writes of rows.

**Fix:** Named purges, their previews and the lookups of receipts first read the restore's record, and fail as unavailable while it is unfinished. A closed shard refuses to list seals and policies, and to
estimate usage. The opening expires every request ID from before the last restored row, so a run that has waited through the restore reads its name again.

**Test:** `TestRestoreAnswersNothingAboutNamesAndRules` and `TestRerunThatWaitsThroughARestoreExpires` in `internal/simulation`.

**Cost:** One more read of the directory for each lookup of receipts, and for a node's named purges until one has committed; not measured. Other writes that wait through a restore expire too.
