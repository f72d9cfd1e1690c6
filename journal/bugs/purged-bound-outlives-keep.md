# Scheduled bases repeated a purged key as the bound of their runs

State: open

**Found by:** a model tester of the fixes for bases, on real processes.

**How it showed:** After a base of several runs, later bases had the purged keys at its bounds beyond `--keep`.

**Cause:** Each run became due at its own time, so its replacement had the same bounds.

**Fix:** None yet.

**Test:** `TestPurgedKeyLeavesTheBoundsOfRunsWithinKeep` in `internal/simulation`, which is expected to fail.

**Cost:** None.
