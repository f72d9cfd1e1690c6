# A process crash just after a split's manifest record makes the child Unproven

State: open

**Found by:** a model tester of replication.

**How it showed:** With two nodes down, a third was killed as it wrote a split to its manifest. After its restart the child elected no
leader.

**Cause:** The split is durable with the manifest record, but the child's intact flag is written to its log group only afterwards.

**What is left:** No fix was attempted. The children's hard states could be synced first. Such groups must then be exempt from the check for
lost tables, or a crash before the manifest record marks the node as having lost data.

**Test:** `TestNodeThatIsKilledAfterASplitsManifestRecordVotesForTheChild` in `internal/simulation`.
