# An edit between a purge's cutoff and its commit survives the purge

State: open

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** An edit with `if_timestamp` succeeded after the purge had fixed its cutoff, and the row remained after the purge.

**Cause:** The edit's version is above the cutoff.

**Why a purge without a seal cannot remove it:** The edit was acknowledged before the purge reached the shard, and the rule promises that writes above the cutoff
survive. Giving an edit its row's earlier write time would change that rule. A seal during the purge excludes such edits, but removing it
also unseals a tenant that was offboarded in the span; separating the two needs seals with owners, a change of format that has not been attempted.

**Test:** `TestEditBetweenAPurgesCutoffAndItsCommitIsRemoved` in `internal/simulation`.
