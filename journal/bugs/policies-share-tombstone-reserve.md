# One tenant's retention policies stop those of its neighbors

State: fixed

**Found by:** a model tester of the guards.

**How it showed:** A tenant filled a shard's tombstone budget, and wrote rows under 400 policies of 1 s for 35 s. Another tenant's row under a policy
of 2 s was still there after 45 s, in three of three runs without balancing. That tenant's own `delete-range` succeeded.

**Cause:** The enforcer sends a policy's deletes without a principal, so `admitTombstones` charges all policies to one reserve. By reading, it is
refilled only after `--history` or a change of leader.

**Fix:** From cluster version 5 a shard stores a hash of each policy's author, and each author's policies have a reserve. That alone failed the test: one refused delete
kept the shard's search from ending, so it never reached a later policy or time. A refused delete is now answered at once and skipped. The search is repeated after 5 s, and the shard stays overdue.
A reserve for each policy was rejected, because 400 policies would reach the final limit, which stops everyone's purges.

**Test:** `TestOneUsersPoliciesDelayNoOtherUsersRetention` in `internal/simulation`. On real processes, the row went after 6 s.

**Cost:** A format: 8 bytes for each policy. Policies from before version 5 share one reserve until they are set again, and [so do restored ones](restored-policies-share-reserve.md).
A shard with a refused policy searches its lag class every 5 to 6 s.
