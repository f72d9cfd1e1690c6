# An export of versions failed if its hold took longer than the history

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** Under faults, with a `--history` of a few seconds, one `export --versions` failed below the GC threshold.

**Cause:** The export limited its start to its read timestamp, and then advanced only the read timestamp past the hold's creation.

**Fix:** It advances the read timestamp first.

**Test:** `TestExportOfVersionsStartsAtItsLateHold` in `internal/cli`.

**Cost:** None.
