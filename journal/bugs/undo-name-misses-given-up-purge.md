# `--undo NAME` restored no row of a purge that had been given up and repeated

State: fixed

**Found by:** a model tester that followed other testers' leads.

**How it showed:** The restore printed `Undone` and exited with 0, but the given-up receipt still removed every row.

**Cause:** A name resolved to its last receipt only.

**Fix:** A restore resolves it to each receipt after the restored time. `import --undo` and `purge undo` add the given-up runs of the name.

**Test:** `TestRestoreUndoesEachRunOfAName` in `internal/simulation`.

**Cost:** One listing of the purge's first span; not measured.
