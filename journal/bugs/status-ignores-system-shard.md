# `status --check` passes while a shard of receipts has no quorum

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** Three voters of that shard were stopped. Named purges failed, while `status` said `AVAILABLE` and exited with 0.

**Cause:** The summary counted such a shard as under-replicated, and `status`, the console, `recover` and `local start` each tested only the data
shards and the directory.

**Fix:** They share `GetVerdict` and `IsFullyAvailable`, which treat such a shard like the directory.

**Test:** `TestVerdictCountsAShardOfReceipts` in `internal/server/admin`.

**Cost:** None.
