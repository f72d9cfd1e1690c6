# A cluster of release 0.9.0 ignored `--apply-undone`

State: fixed

**Found by:** a model tester of the fixes for the undo commands. No release had the bug.

**How it showed:** The new command line restored a cluster of 0.9.0 with `--apply-undone`. It succeeded, and the rows of the undone purges returned.

**Cause:** Those nodes ignore the unknown field, and exempt every undone purge.

**Fix:** The Go client, and so the command line, refuses the option below cluster version 4.

**Test:** `TestRestoreRefusesAnOptionThatThePreviousReleaseIgnores` in `internal/cli`.

**Cost:** A target at an earlier cluster version needs `upgrade finalize` first.
