# A policy removes young rows if all nodes restart with stepped clocks before the clock history is first stored

State: fixed

**Found by:** the simulation, in one of 32,000 seeds. No release has the bug.

**How it showed:** The seed extended the timer of the directory's leader. A policy was set, all nodes stopped, and their clocks stepped forwards.
After the restart, the policy removed a row that was younger than its `keep`.

**Cause:** Only a timer wrote the first [clock history](../clock-history.md). Nodes that start without one trust their wall clocks for all older
timestamps.

**Fix:** A change that shortens a retention first stores the history, if the cluster has none. Policies and repositories from before cluster version 4
are still unprotected until the first periodic write, as they were before it.

**Test:** `TestFirstPolicySurvivesAnImmediateOutageWithAClockStep` in `internal/simulation`.

**Cost:** At most one write of a setting in the life of a cluster; not measured.
