# The exhaustive check of rejoin omits some paths

State: open

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** By reading.

**Cause:** It omits liveness, five voters with a membership change, epochs and their lineages, and the removal of a voter. Nothing tests a killed process's
direct write that ends after its successor has read the log.

**What is left:** No fix was attempted.

**Test:** This is a gap in the tests, so no test shows it.
