# A node that has just joined refuses counters and feeds for good

State: fixed

**Found by:** a model tester of the record of requests.

**How it showed:** The retry of an add, sent to a node as soon as it listened, got `INVALID_ARGUMENT` in a cluster that was never upgraded.

**Cause:** That of [the successor's refusals](successor-refuses-counters.md).

**Fix:** The node answers `UNAVAILABLE` until it has read the directory. The version in the response to its join is unsafe: that is the pinned one,
which precedes a finalization.

**Test:** `TestJoiningNodeRefusesNoFeatureForGood` in `internal/simulation`.

**Cost:** Callers retry during the node's first report.
