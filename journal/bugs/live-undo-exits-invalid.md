# A live undo exits with "not applied" if a later page finds no repository

State: open

**Found by:** a model tester of the fixes for undos. Release 0.11.0 has it too.

**How it showed:** A `file://` repository was unmounted between two pages of `backup restore --live --undo`. The command exited with 2, although the purge was `undone` and 1 of 30 rows
had returned, in four of four runs.

**Cause:** Once an undo has begun, only the codes 1, 3 and [5](live-undo-exits-unchanged.md) become 4. By reading, a damaged or unreadable file of a later page ends in the same way.

**Fix:** None was tried. Any failure after the first change could exit with 4.

**Test:** The expected failure `TestLiveUndoWhoseLaterPageFindsNoRepositoryHasAnUnknownOutcome` in `internal/cli`.

**Cost:** None.
