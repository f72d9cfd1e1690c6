# One tenant's purges block another tenant's purge of over 16 spans

State: fixed

**Found by:** a model tester of the seals' priority and the memory limits, as an effect of [the budget for tombstones](known-tombstone-memory.md).

**How it showed:** On five healthy nodes, one tenant sent 250 purges of 16 spans with bounds of 8 KB. Another tenant of the same shard then purged 17 prefixes:
`delete-range --dry-run` exited with 0, and the purge with 2, in 2 of 2 runs. Without the first tenant it passed, as it did on c2d327b, which has no budget.
With `--memory 256MiB` and ordinary bounds, 200,000 tombstones had the same effect, and 150,000 did not. With `--history 10s` the purge was still refused after 90 s.
The refusal changes nothing.

**Causes:**

1. The budget was shared by shard, not by tenant, so the refusal depended only on the shard's tombstones, whoever had written them.
2. The exemption counted spans, not bytes: 16 spans of 256 KiB passed, and 17 spans of 4 KiB did not.
3. Only the shard's leader checked the budget. `CheckPurge` did not ask it.

**Fix:**

1. A leader charges each large purge to its user, until the tombstones are dropped. Above the budget it refuses only a user whose own large purges exceed an eighth of the shard's
   equal share. A user is what the other quotas take for a tenant too. A `Prepare` with range deletes now names the user.
2. A purge is large only if it has over 16 spans and over 128 KiB of tombstones in one shard, which is about 500 spans with short bounds. That covers the tenants that share a user,
   as all do without TLS.
3. `CheckPurge` asks the leader of each shard about a large purge.

Rejected: removing the refusal, which lets one job take every node to five times its memory; and shares by key prefix, because the store cannot tell
the channels of one tenant from different tenants. Paging the index from disk would need no refusal, and was not attempted.

The tester's purge now succeeds on real processes.

**Tests:** `TestSmallPurgesOfOneTenantDoNotBlockAnotherTenantsLargePurge` in `internal/store`, and `TestLargePurgesOfOneUserDoNotBlockThoseOfAnother` and
`TestPreviewRefusesAPurgeThatExceedsTheTombstoneBudget` in `internal/simulation`. The last now uses long bounds, because its 17 short spans are accepted.

**Cost:** The [bound on memory](known-tombstone-memory.md) is looser. Each user can exceed it by its part and one purge, and again under each new leader, because the charges are
only in memory. Purges of up to 128 KiB had no bound, which [a later fix](short-spans-exceed-memory.md) restored. The large purges of one user share one quota, even if they belong to several of its customers.
