# A take-over did not count a cluster that was still restoring as a running writer

State: fixed

**Found by:** a model review of the backups, and reproduced in the simulation.

**How it showed:** A second `backup restore --take-over` found no running writer during the first one's restore. The first cluster would then serve without backups.

**Cause:** A restoring cluster wrote nothing between its two segments, and the check skipped a repository whose timestamps were 10 minutes old.

**Fix:** The directory's leader appends a segment every 10 s during the restore, and the check always watches an unfinished take-over. Refusing every such take-over was rejected, because it would
refuse the retry after a lost cluster too.

**Test:** `TestTakeOverSeesAClusterThatIsStillRestoring` in `internal/simulation`.

**Cost:** One load of the ledger and one segment every 10 s of a restore. The retry after a lost restore waits 14 s.
