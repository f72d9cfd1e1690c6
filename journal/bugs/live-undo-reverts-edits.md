# The manual's live undo reverted the edits before the purge

State: fixed

**Found by:** a model tester that followed the manual.

**How it showed:** The example passed a round time as `--at`. A message that was redacted between that time and the purge returned with its old text, and a newer one stayed lost.

**Cause:** The restore loads the rows of one time, and the purge still hides the later puts. Without `--at` it was refused, so the operator had to guess.

**Fix:** Under a schedule, `--live --undo` defaults to the timestamp before the purge's commit, and the example omits `--at`. An earlier time remains possible, because returning a tenant
to a backup needs it, and the command says what it loses. No single time suits several purges, so those need `--at`.

**Test:** `TestLiveUndoRestoresTheRowsJustBeforeThePurge` in `internal/cli`.

**Cost:** Not measured.
