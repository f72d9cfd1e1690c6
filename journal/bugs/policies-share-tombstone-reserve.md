# One tenant's retention policies stop those of its neighbors

State: open

**Found by:** a model tester of the guards.

**How it showed:** A tenant filled a shard's tombstone budget, and wrote rows under 400 policies of 1 s for 35 s. Another tenant's row under a policy
of 2 s was still there after 45 s, in three of three runs without balancing. That tenant's own `delete-range` succeeded.

**Cause:** The enforcer sends a policy's deletes without a principal, so `admitTombstones` charges all policies to one reserve. By reading, it is
refilled only after `--history` or a change of leader.

**Fix:** None was tried. Each policy could store its author, or have its own account.

**Test:** The expected failure `TestOneUsersPoliciesDelayNoOtherUsersRetention` in `internal/simulation`.
