# A brief forward step of most clocks deletes every earlier backup

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** All clocks were 31 days ahead for 20 s. The base and the change files, all under a minute old, were deleted under a `--keep` of 30 days.

**Cause:** The expiry of files took its cutoff from the wall clock alone.

**Fix:** Files age in [elapsed time](../clock-history.md), as rows do.

**Test:** `TestForwardStepOfAllClocksDeletesNoBackup` in `internal/simulation`.

**Cost:** [An outage of all machines](outage-delays-retention.md) keeps the earlier files for that much longer.
