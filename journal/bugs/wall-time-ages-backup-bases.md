# After a step forwards, a shorter `--keep` was refused although every base was recent

State: fixed

**Found by:** a model developer, by reading. It is shown only in the simulation.

**How it showed:** All clocks stepped 2 hours forwards. Until the next base was complete, a `--keep` of an hour was refused, although the last one was seconds old.

**Cause:** `checkShorterKeep` and `getOldestStart` subtracted from the wall time, whereas files expire in [elapsed time](../clock-history.md).
By the code, the second could leave a gap between two periods. Neither removed a file.

**Fix:** Both use the cutoff of the expiry.

**Test:** `TestForwardStepAgesNoBaseForAShorterKeep` in `internal/simulation`. `getOldestStart` has no test of its own.

**Cost:** None.
