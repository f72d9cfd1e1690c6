# One user's client IDs stop the new clients of all users

State: fixed

**Found by:** the project's own review of [the refusal above the budget of results](result-evicted-before-retry.md), before its release.

**How it showed:** One tenant wrote with single-use client IDs until its shard refused them. The shard then refused each `tidemark put` of another tenant and of `admin`.

**Cause:** The leader refused by the shard's total alone, and did not know who had sent a write.

**Failed attempt:** A write that the total refused drew on a reserve of its user. Without TLS there was none, and results still [blocked purges](results-block-purges.md).

**Fix:** The refusal and the reserves are undone, so results refuse no write.

**Test:** `TestResultsOfSingleUseClientsBlockNoWrite` in `internal/simulation`.

**Cost:** [The eviction of results](result-evicted-before-retry.md) is open again, and one user's client IDs can evict the results of others.
