# A failed `import --exported-at now` advised a rerun that returned purged rows

State: fixed

**Found by:** a model tester of the clients and of import.

**How it showed:** While the import ran, a tenant was purged, and one loaded key was edited and one deleted. Three nodes paused, and the error said "a rerun is safe".
The rerun returned all 2,000 purged rows and the deleted key, and reverted the edit, in three of three runs.

**Cause:** Each run resolves `now` anew, and the first never printed its time, so the operator could not pass it.

**Fix:** The import prints that time before it reads any row, for a command that is killed, and both forms of its advice name `--exported-at` with it. A second run with `now` still declares its rows current:
the cluster cannot tell it from a new import.

**Test:** `TestAdvisedRerunOfAnImportKeepsTheChangesSinceItsFirstRun` in `internal/cli`, which failed before the fix. A copy of the reproduction that follows the advice kept all three changes.

**Cost:** One line on standard error.
