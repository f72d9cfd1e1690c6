# An upgrade during a split left the new shard Unproven

State: fixed

**Found by:** a model tester of the upgrade.

**How it showed:** Two voters were down, and the other three stopped as a shard split under `0cfa184` or `128b67c`. After the upgrade the child
waited for every voter or `recover`, although no machine had rebooted.

**Cause:** Those releases wrote no [reservation](split-crash-unproven.md), so the manifest had a child without a log group.

**Fix:** A start adds the reservation if the old data proves that an intact parent created the child: the parent is intact by the witness, its
checkpoint lists the split as pending, its log holds that entry, and the child has its first checkpoint and no group. No release lets a snapshot skip
such a split. The parent's stored record precedes the split, because a later one would follow the child's group in the log. The child starts as Intact.

An intact parent alone is no proof. An old disk that has forgotten the child's votes can receive the parent by a snapshot, rejoin it, and crash as
it installs the child. The exhaustive check loses a write that way (`only logged splits prove children`). A child that an earlier release was
installing from a snapshot therefore stays Unproven, and the upgrade steps say so.

**Test:** `TestNodeThatAnEarlierReleaseLeftInASplitVotesForTheChild` and `TestChildFromASnapshotWithoutALogGroupIsUnproven` in `internal/simulation`.
On real processes, the stall showed in the third upgrade without the fix. With it, 25 of 25 upgrades served from each of `0cfa184` after SIGKILL,
`0cfa184` after SIGTERM, and `128b67c` after SIGKILL.

**Cost:** A start reads the log entry of each pending split.
