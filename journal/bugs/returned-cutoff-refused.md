# A returned cutoff is refused as in the future after an outage and a backward step of the clocks

State: refuted

**Found by:** the project's own review; the manual or the journal admitted it as possibly fixed.

**How it showed:** It was predicted for a cutoff from an entry that an outage loses.

**Check:** In the simulation, only the leader logged the entry, all nodes lost power, the leader stayed down, and the clocks stepped back by
10 s. The cutoff was accepted, because a quorum makes each returned cutoff a durable floor, and the floor counts as issued.

**Test:** `TestReturnedCutoffIsAcceptedAfterAnOutageAndABackwardStepOfAllClocks` in `internal/simulation`.
