# A policy that overlapped an exemption inside a lost shard removed it from the backups

State: fixed

**Found by:** a model tester of the fixes for recoveries. No release had the bug.

**How it showed:** After `recover --destroyed-nodes`, a policy that began inside the lost shard was accepted, although it partly overlapped an exemption there.
A restore lacked the exemption, and the outer policy removed its rows.

**Cause:** A change [skips the lost shards](lost-shard-strands-policy-change.md), so no shard compared the two. The ledger takes the older of two such policies
for removed.

**Fix:** A new policy is refused if its first or last key is in a lost shard. Any policy that partly overlaps it has one of those keys. An existing one can
still be changed or removed.

**Test:** `TestNewPolicyCannotOverlapAnotherInsideALostShard` in `internal/simulation`. The case `start key 4` of
`TestRecoveryIsFinishedAfterALostShardStrandsAPreparedPolicyChange` now sets its last policy from an intact shard.

**Cost:** Such a span needs other bounds.
