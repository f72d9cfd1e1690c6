# The erasure of a person missed the versions of a shard with older history

State: fixed

**Found by:** a model tester of the fixes for the manual. No release has it.

**How it showed:** Another tenant's export held one of a tenant's two shards. After the script had erased Bob, `purge undo` of a channel in that shard returned his rows, in four of four runs.
GC thresholds that merely advance at different times did the same.

**Cause:** The [rewritten script](erasure-misses-expiring-messages.md) exported the whole tenant, from the highest GC threshold of its shards. An undo needs only those of its own shards.

**Fix:** The script first divided the tenant at the bounds of shards and holds, and exported each part. That [depended on a current list of shards](erasure-uses-stale-shards.md),
so the export now starts each shard at its own threshold.

**Test:** `TestProcedureErasesAPersonFromAShardWithOlderHistory` in `internal/cli`.

**Cost:** That of [the later fix](erasure-uses-stale-shards.md).
