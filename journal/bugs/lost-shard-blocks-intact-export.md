# A write whose home shard is lost blocks the reads of intact shards for ever

State: open

- Group: Outages and crashes
- Trigger: `recover --destroyed-nodes` leaves out the home shard of an unfinished write across shards
- Effect: Latest reads and exports of its keys in the intact shards time out for ever
- Workaround: Read the other keys, or use `--at` a time before the failure, which omits the later writes

**Found by:** a model tester of the fixes for recoveries.

**How it showed:** Clients wrote batches across shards as the power failed, and one shard lost its majority. After `recover --destroyed-nodes`, exports and
counts of an intact shard timed out, in three of three runs.

**Cause:** A prepared part waits for the decision of its home shard, which never serves again. The write may have been acknowledged, so the part is not
discarded.

**Fix:** None, because the intact shards cannot decide the part. Only the home shard logs the decision, and the client is answered once each participant has
a floor, which needs no log entry. So two runs leave the same logs in the intact shards: in one the write was acknowledged, and in the other
the home shard aborted it, as after a failed precondition. Discarding the part loses an acknowledged write in the first, and half applies it if another participant
has resolved its own. Committing it applies a refused write in the second, and needs the commit timestamp, which only the home shard had.
A surviving replica of the home shard is a minority, and can lack the decision.

What remains possible is a new command that lists such parts and lets the operator abort them, so that the loss is not silent.

**Test:** The expected failure `TestIntactShardIsReadableAfterTheHomeShardOfItsPreparedWriteIsLost` in `internal/simulation`.

**Cost:** None.
