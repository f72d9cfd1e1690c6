# A batch with other values got `Already run` after an undo

State: fixed

**Found by:** a model tester of the fixes for undos and purge names. No release had the bug.

**How it showed:** A purge removed the row of a named batch, and `purge undo` returned it. Beyond `--history`, or after a restore, a batch with that name and another value
was acknowledged, and stored nothing. Release 0.9.0 refuses it.

**Cause:** A rerun [ignored a differing value](other-values-already-run.md) if any receipt covered its key, although the row of an undone purge is the batch's own.

**Fix:** The lookup ignores the purges that are `undone` or `given_up`. Only the first state has a test.

**Test:** `TestRerunWithOtherValuesIsRefusedAfterAnUndo` in `internal/simulation`.

**Cost:** One read of marks for each differing value that a receipt covers; not measured. The identical rerun is [refused](rerun-refused-after-import.md), as in 0.9.0,
if `import --undo` has loaded an edited row.
