# The exhaustive check of rejoin omits some paths

State: partly fixed

- Group: Gaps in the tests
- Trigger: A history is longer than the bounds of the exhaustive check of rejoin
- Effect: The check omits it
- Workaround: None

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** By reading.

**Cause:** The model covers only what its steps and bounds include, and its invariants are all of safety.

**Fix:** The check now covers the child of a skipped split, crashes between its snapshots, that child's return after its removal, and the early end of a
joint configuration (`c98b063`). `TestRemovingARuleLosesAWrite` finds a lost write without each of their rules. The check of splits in `internal/shard`
covers the removal of a replica with a logged split (`06cb5bb`).

**Failed attempt:** Five voters and a learner, with one election, fixed roles and no damage, did not finish within 50 s on a loaded machine. Those bounds were not added.

**What is left:** Liveness, five voters with a membership change, epochs and their lineages, and the removal of a voter without a replacement. Nothing
tests a killed process's direct write that ends after its successor has read the log.

**Test:** `TestKnownBugSearchMissesAReplicaThatNeverRejoins`, an expected failure, drops every admission, and the search reports nothing. The other omissions
are paths that no step or bound reaches, and have no test.
