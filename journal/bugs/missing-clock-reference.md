# A three-node cluster with one node down stops serving when a second restarts

State: fixed

**Found by:** a model tester of replication.

**How it showed:** Every request failed with "has not yet compared its clock with its peers'" until the third node returned.

**Cause:** A node needed three clocks for its reference, and a restarted one had seen only two.

**Fix:** A node with two peers also accepts two clocks that agree within `--max-clock-offset`. The median of three lies between any two, so
the third could not change the result by more. Two clocks that disagree still wait for the third.

**Test:** `TestTwoOfThreeNodesServeAfterTheyRestart` in `internal/directory`.

**Cost:** None.
