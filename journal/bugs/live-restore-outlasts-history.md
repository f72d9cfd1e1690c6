# A live restore stopped midway when its time left the history

State: fixed

**Found by:** a model tester that followed other testers' leads.

**How it showed:** With a slow repository, an accepted restore failed after about half of its rows. Only `--allow-lost-deletes` could complete it.

**Cause:** Nothing kept the point deletes after the restored time.

**Fix:** The command takes a temporary load job, or a hold if it undoes a purge: compaction drops even a job's point deletes once that purge hides them. The hold outlasts an interruption by an hour.

**Test:** `TestLiveUndoOutlastsTheHistory` in `internal/cli`.

**Cost:** The hold delays the erasure of the span while the command runs.
