# One tenant's purges block another tenant's purge of over 16 spans

State: open

**Found by:** a model tester of the seals' priority and the memory limits, as an effect of [the budget for tombstones](bug-known-tombstone-memory.md).

**How it showed:** On five healthy nodes, one tenant sent 250 purges of 16 spans with bounds of 8 KB. Another tenant of the same shard then purged 17 prefixes:
`delete-range --dry-run` exited with 0, and the purge with 2, in 2 of 2 runs. Without the first tenant it passed, as it did on c2d327b, which has no budget.
With `--memory 256MiB` and ordinary bounds, 200,000 tombstones had the same effect, and 150,000 did not. With `--history 10s` the purge was still refused after 90 s.
The refusal changes nothing.

**Causes:**

1. `setMemoryLimits` in `internal/store` gives an equal share to each shard, not to each tenant. Purges of up to 16 spans are exempt, so they can use all of it.
2. Only the shard's leader checks the budget, in `checkMemoryLimits`. `CheckPurge` does not ask it, although it promises to fail as the write would because of the cluster's limits.

**Recommended fix, not attempted:**

1. Page the tombstone index from disk, and remove the refusal. That also bounds the memory of small purges. The store knows no tenants, so it cannot give each
   a share. An exemption by bytes instead of spans would admit this purge, but only move the threshold.
2. Until then, let `CheckPurge` ask the leader of each shard to run `checkMemoryLimits` on its part.

**Workaround:** Send at most 16 spans in each purge. Those purges are not atomic together.

**Tests:** The expected failure `TestSmallPurgesOfOneTenantDoNotBlockAnotherTenantsLargePurge` in `internal/store` shows the refusal.
`TestPreviewRefusesAPurgeThatExceedsTheTombstoneBudget` in `internal/simulation`, also an expected failure, shows the dry run.
