# One shard without a majority prevents the recovery of all others

State: fixed

**Found by:** the project's own review; the journal admitted it, and a model tester of earlier leads showed it on real processes.

**How it showed:** Three of six machines did not return from a power loss. One shard kept one of its three voters, and the directory and the other
shard two. `recover` refused, so no key could be read or exported.

**Cause:** `MakePlan` returned `ErrNoQuorum` for the whole plan if any shard lacked a quorum among the members.

**Fix:** A plan gives a data shard without a quorum no log, so it stays unavailable, and its earlier purges are `given_up`. `recover --destroyed-nodes` must name
each of its missing voters, unless an earlier recovery has excluded that. Without the statement the refusal stays: the missing majority may be merely down, and could
never join the successor. Continuing from the minority's log was rejected, because it can lack acknowledged writes and purges. `recover` still refuses if the directory or a
shard of receipts has no quorum, or if an outdated log of another shard would serve the lost keys.

**Test:** `TestRecoveryRevivesIntactShardsBesideOneWithoutAMajority` in `internal/simulation`. `TestPlansOfRandomClusters` in `internal/recovery` repeats each refused plan
with the statement: 1,408 of the 4,038 refusals in 20,000 seeds then get a plan, which reports every lost write as given up.

**Cost:** One flag. No format changes.
The shard's last replica can [block the erasure of other purges](lost-shard-replica-blocks-erasure.md).
