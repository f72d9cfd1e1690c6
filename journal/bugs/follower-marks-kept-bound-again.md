# A follower's report marks a kept bound again, and stalls erasure

State: fixed

**Found by:** a model, in a run of the simulation with random faults and deleted bounds.

**How it showed:** A purge was not erased after 40 s with a deadline of seconds. A shard's bound had the purge's mark throughout, most recently set 39 s after the purge.

**Cause:** A follower reports an overdue mark to its leader, which may have missed it in release 0.8.0. A report that arrived after the leader had cleared the mark
set it again, so the two could alternate.

**Fix:** The leader ignores a mark through which it has already kept the bound.

**Test:** `TestDelayedReportOfAMarkDoesNotMarkAKeptBoundAgain` in `internal/simulation`.

**Cost:** None.
