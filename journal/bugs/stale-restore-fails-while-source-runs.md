# `--allow-stale` failed for good if the source wrote more files

State: fixed

**Found by:** a model tester of the backups.

**How it showed:** The restore stopped with "the coverage has changed", and the new cluster stayed closed.

**Cause:** Each state planned again, and required the same stale spans. More coverage changed them.

**Fix:** The plan is repeated at the stored times. The record lists at most 20 spans, so a longer list goes into settings of its own, which the restore removes
before it opens the shards.

**Test:** `TestStaleRestoreKeepsItsTimesWhileTheSourceRuns` in `internal/simulation`.

**Cost:** One setting for each 128 KiB of stale spans, during the restore; not measured.
