# Clocks that stay ahead on most nodes shorten the history for good

State: open

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** All clocks were an hour ahead for longer than the step filter's delay. After their correction, a read 16 s back failed
although the history was a minute.

**Cause:** A lasting step cannot be told from the passing of time, and the GC threshold never decreases. Each leader that starts under such
clocks also advances it by one GC interval.

**What is left:** No fix was attempted. Not following a lasting step would miss the erasure deadline instead.

**Test:** `TestHistoryOutlastsALastingForwardStepOfAllClocks` in `internal/simulation`.
