# The checker can miss a lost row, and does not check failed preconditions

State: open

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** By reading.

**Cause:** It accepts a missing row if several writes of unknown outcome can explain it, and takes every failed precondition for a correct
refusal.

**What is left:** No fix was attempted.

**Test:** This is a gap in the tests, so no test shows it.
