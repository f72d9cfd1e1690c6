# A process crash just after a split's manifest record made the child Unproven

State: fixed

**Found by:** a model tester of replication.

**How it showed:** With two nodes down, a third was killed as it wrote a split to its manifest. After its restart the child elected no
leader.

**Cause:** The split was durable with the manifest record, but the child's intact flag reached its log group only afterwards. The snapshot
that creates the child of a skipped split had the same window.

**Fix:** An intact replica first syncs a reservation for each child: a log group in term 0 with its rejoin record. A failed witness clears
its flag like any other. Opening the child raises the term, so a group in term 0 has neither voted nor acknowledged. If the manifest lacks
the child, the group is removed, and counts neither as lost tables nor as a removed replica. Without that exemption a crash before the
manifest record marked the whole node as having lost data. A child that is known to be removed gets no reservation.

**Test:** `TestNodeThatIsKilledAfterASplitsManifestRecordVotesForTheChild`, `TestNodeThatIsKilledBeforeASplitsManifestRecordRecordsNoLoss`
and `TestNodeThatIsKilledAfterInstallingASkippedChildVotesForIt` in `internal/simulation`, and `internal/raftlog/reservation_test.go`.

**Cost:** One more log sync in each split, during which the shard applies nothing (not measured). The log's encoding is unchanged.
