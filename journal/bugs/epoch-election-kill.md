# One kill in the election that raises an epoch left nodes unready, or a shard unavailable

State: fixed

**Found by** a model tester of disks and recoveries, on real processes. It was a regression of [the fix for conflicting recoveries](recovery-conflict-unresolved.md).
The leader was killed within 3 ms of starting that election, and restarted at once. No row was seen lost.

**Cause.**

- Three nodes stayed unready. While the shard had no leader, the returning replicas discarded themselves, and with them the proof that their history had ended.
  Nothing recorded the replacement, so the given-up child stayed in the catalog, and its voters waited for a copy.
- A shard stayed unavailable. The epoch's first entry was a `Rejoin` of the leader. If followers logged it and the leader restarted before it had
  applied it, it outdated the leader's own disk. The other intact voters were no quorum.

**Fix.**

- A replica sends the replacement to its peers before it discards itself. Its node and theirs keep it in memory, and every sweep of the store
  requests it from the leader of each shard whose lineage lacks it.
- A node does not wait for a copy of a shard that conflicts with its verified replica of the same keys. So it is ready even if nothing records the replacement.
- The `Rejoin` names a replica that is on no node.

Rejected: keeping the returning replica until the replacement is committed. After a power loss, the surviving history's election needs every voter.

**Tests.** `TestReplacementIsRecordedAfterTheProvingReplicaIsDiscarded` and `TestLeaderThatRestartsWhileItRaisesTheEpochStaysIntact` in `internal/store`.
`TestCandidateRestartsWhileItRaisesTheEpoch` in `internal/simulation`; 17 of its 40 seeds failed without the fix.
`TestErasureIsRevokedByANodeThatJoinedBetweenTwoRecoveries` in `internal/directory` covers readiness.

**Cost.** Up to two messages a second from each follower, until its shard has recorded the replacement. No new field.
