# Repeated pauses of two nodes stalled calls for seconds

State: fixed

**Found by:** a model tester.

**How it showed:** When two nodes paused for 3 s, every 6 s, the third pause and later ones were not detected, and writes took up to 6.8 s.

**Cause:** Three nodes that had stalled within about half a minute counted as a slow environment, which raised their timeouts to three times the pause.

**Fix:** [A pause is forgotten after 2 s](../failures-at-peak-load.md#which-pauses-raise-the-timeout), unless three nodes pause in one series.

**Test:** `TestRepeatedPausesOfTwoNodesAreEachDetectedPromptly` and `TestFailureAfterOneStallOfAllNodesIsDetectedPromptly` in `internal/liveness`.

**Cost:** Hosts that stall their nodes for over 350 ms at long intervals cause more elections.
