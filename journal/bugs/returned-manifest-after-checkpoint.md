# Manifests that returned after later checkpoints lost acknowledged writes

State: fixed

**Found by:** a model's review of a test that failed when [its schedule moved by one sync](stop-after-ready.md). It has been shown only in a simulated cluster.

**How it showed:** The three holders of a write started without their manifests, and the shard had no leader. After the manifests were put back, as the runbook says,
the shard did not answer even after `recover`. `TestFileThatIsAbsentOnThreeNodesForOneStartLosesNoWrite` had passed two of its cases only by its timing.

**Cause:** A peer's snapshot let each holder apply [its kept log](absent-file-erases-log.md), take a checkpoint and truncate that log. The returned manifest replaced
the one that named this checkpoint. The log then continued no checkpoint, and the other two nodes had never had the truncated entries.

**Fix:** A replica with a recorded loss does not truncate its log until it has caught up, or a leader has admitted it or offered it a snapshot. That leader has every committed entry.
Meanwhile the log is copied forward like a kept one, so that it does not pin the segments of other shards.

**Limits:** A large log, or one on a node with kept files, is [not copied for erasure](kept-log-delays-erasure.md). In the test's cases with kept tables, the oldest segment
stayed for the whole minute without a leader, both with and without the fix.

**Test:** All three cases of `TestManifestsThatReturnAfterLaterCheckpointsLoseNoWrite` in `internal/store` failed without the fix. One also bounds the size of the log while another shard is written,
and one the age of its oldest segment. The earlier test now passes with both schedules.

**Cost:** While such a shard has no leader, its nodes copy its entries instead of dropping them, and those entries keep their values. If the limits above apply, a segment that a checkpoint
could have released stays until the log is too large. No time was measured.
