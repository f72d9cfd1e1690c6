# The simulation sent a purge that servers refuse from every client

State: fixed

**Found by:** a long run of the simulation, in seed 81163291 of `TestSeeds`.

**How it showed:** `late_cutoff`: a cutoff covered a write that was sent 10 ms after the cutoff was due, while nodes were frozen with their clocks.

**Cause:** One in eight random writes imitated a plain gRPC caller, and left its cutoff to the node. A frozen node cannot tell that it is late, which is why the server refuses such a write (`RequireCutoff`).
The simulation enters below that check.

**Fix:** That caller now follows the API: one `GetTimestamp`, which it abandons after the cutoff timeout, and then one attempt without a request ID. Its cutoff is due at the earlier of the former deadline and the call's start plus the timeout,
so the check is at least as strict. During faults, any client request that `RequireCutoff` refuses fails the run. Seals and scripted tests still cover the cutoffs that a node chooses.

The new step changes every seed's schedule, so the seed's passing proves nothing.

**Test:** `TestPlainCallerGivesUpACutoffThatFrozenNodesDelay` in `internal/simulation`. With the former step, the frozen nodes delete the row.

**Cost:** None.
