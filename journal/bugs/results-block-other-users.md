# One user's client IDs stop the new clients of all users

State: fixed

**Found by:** the project's own review of [the refusal above the budget of results](result-evicted-before-retry.md), before its release.

**How it showed:** One tenant wrote with single-use client IDs until its shard refused them. The shard then refused each `tidemark put` of another tenant and of `admin`.

**Cause:** The leader refused by the shard's total alone, and did not know who had sent a write.

**Fix:** A write that the total refuses draws on its user's reserve: a quarter of what remains of twice the limit, or a 32nd of the limit, in 10 minutes.
The accounts are in the leader's memory. A client with over 256 results has no reserve, because it can free them.

**Test:** `TestSingleUseClientsOfOneUserBlockNoOtherUser` in `internal/simulation`.

**Cost:** Memory. By calculation, one user's puts stop at up to 1.4 times the limit instead of 1.25. Beyond twice the limit, each user can add a 32nd of it for each leader and period.
Without TLS there is one user, and no reserve.
