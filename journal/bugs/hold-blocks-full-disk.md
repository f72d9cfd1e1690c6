# A hold that is created on a full disk keeps purges of other rows from freeing it

State: fixed

A model tester of replication and storage filled five disks to their reserve with puts to `big/`, created a hold on `held/` in the same shard, and purged `big/`.
After 60 s, with `--history 2s` and `--erasure-deadline 20s`, every node kept all 132 MiB, puts failed with `DISK_FULL`, and the receipt was overdue.
Neither the receipt nor `status` named the hold. Puts worked 8 s after its release. No answer was wrong.

**Cause.** A hold stops the GC threshold of its whole shard (`getGCLimit`) until the shard splits at its bounds. `Replica.Split` refuses while the leader or a quorum has a full disk,
and `maintainHold` discards that error. So the split waits for space, and space for the split. By the code, an export's hold does the same.

**Fix.** A split at a hold's bounds is refused only where range deletes are. Its flush has a [reservation](../disk-allocator.md).

**Test.** `TestHoldCreatedOnFullDisksDelaysNoPurgeOfOtherRows`.
