# Two checks of the simulation are weaker than their promises

State: open

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** By reading.

**Cause:** The check of progress under lasting faults skips the directory shard. The check of a hold's duration allows twice the clock skew.

**What is left:** No fix was attempted.

**Test:** This is a gap in the tests, so no test shows it.
