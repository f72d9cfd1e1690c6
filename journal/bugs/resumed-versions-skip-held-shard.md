# A resumed `export --versions` omitted held versions of a shard that began right after the file's last key

State: fixed

**Found by:** a model tester of the fix of [erasure-uses-stale-shards](erasure-uses-stale-shards.md), which caused it. No release has it.

**How it showed:** A held shard began at the successor of a row's key, and an export was resumed after that row. The shard's first page lacked its older versions, with exit code 0, in three of three runs.

**Cause:** The export skipped the key once it knew its shard's GC threshold, and kept that threshold for the next key, which was in another shard.

**Fix:** It asks for the threshold again after skipping a key.

**Test:** `TestResumedExportOfVersionsStartsTheNextShardAtItsThreshold` in `internal/cli`, which failed before the fix. The reproduction passes.

**Cost:** One call for each resumed export.
