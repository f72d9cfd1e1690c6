# One tenant's retention policies make a shard refuse every other user's seals and policies

State: fixed

**Found by:** a model tester of the guards.

**How it showed:** After 295 policies of one tenant, the shard refused another tenant's longer retention, its exemption and an administrator's
offboarding.

**Cause:** Seals and policies had one limit for all users, which also applied to replacements.

**Fix:** A replacement is always admitted. Above the limit, each user has a reserve, as for tombstones, and `admin` a higher maximum. The write and
its parts name their user for that. The reserves are in the leader's memory, so a user that refills its own after each of about 32 changes of leader
ends those of the other tenants, but not yet that of `admin`. Storing each rule's author would close that.

**Test:** `TestOneUsersPoliciesBlockNoOtherUser` in `internal/simulation`.

**Cost:** Seals and policies can take up to twice their budget.
