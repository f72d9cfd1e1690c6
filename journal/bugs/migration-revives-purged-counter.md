# The manual's migration brings back a purged counter

State: fixed

**Found by:** a model tester of the fixes for the manual. No release had it.

**How it showed:** A channel was purged in both stores after the source had written the file of its counters. The import loaded its counter again.

**Cause:** The [step for counters](migration-resets-counters.md) passed `--exported-at now`, which no earlier deletion applies to, while purges continued.

**Fix:** A second job, created before that file, gives its as-of time by the cluster's clocks.

**Test:** `TestProcedureMigratesNoPurgedCounter` in `internal/cli`.

**Cost:** Two more commands.
