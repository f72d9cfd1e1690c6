# One shard without a majority prevents the recovery of all others

State: open

**Found by:** the project's own review; the journal admitted it, and a model tester of earlier leads showed it on real processes.

**How it showed:** Three of six machines did not return from a power loss. One shard kept one of its three voters, and the directory and the other
shard two. `recover` refused, so no key could be read or exported.

**Cause:** `MakePlan` returns `ErrNoQuorum` for the whole plan if any shard lacks a quorum among the members.

**Fix:** None was tried. After a confirmation, a plan could leave such a shard unavailable.

**Test:** The expected failure `TestRecoveryRevivesIntactShardsBesideOneWithoutAMajority` in `internal/simulation`.
