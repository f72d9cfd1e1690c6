# When clocks that were behind are corrected, retention removes young rows

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** All clocks were 10 minutes behind for 70 s. A row was written, and the clocks were corrected. A policy of 60 s removed the row 1 s later.

**Cause:** Timestamps stand still while the clocks are behind, so the row looked 70 s old. The filter of steps did not delay a return to the earlier time.

**Fix:** The cutoff follows [the lowest offset of the last `--keep`](../clock-history.md).

**Test:** `TestRowsAgeInElapsedTime` in `internal/simulation`.

**Cost:** For one `--keep` after such a return, rows stay longer by up to the size of the step.
