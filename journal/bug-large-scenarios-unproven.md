# The two largest chaos scenarios have not passed

State: open

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** `promotion` took 3.5 s with many shards, against a limit of 2 s, and has not run with its tenfold backlog. `thousand` has
never passed.

**Cause:** The machines had too little disk space and too few cores.

**What is left:** No fix was attempted.

**Test:** This is a gap in the tests, so no test shows it.
