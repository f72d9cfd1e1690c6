# A shard without a quorum stops imports into healthy shards

State: open

- Group: Outages and crashes
- Trigger: Any shard lacks a quorum
- Effect: Imports with a job older than `--history`, or without an as-of time, time out in healthy shards too
- Workaround: Repeat the import once that shard serves

**Found by:** a model tester of the record of requests.

**How it showed:** On eight nodes, one shard lost three voters. Two imports of one row into another shard exited with 3 after 30 s, in three of three
runs: one with a job older than `--history`, and one of a file without an as-of time. Puts, purges and the import of a fresh export worked there.

**Cause:** A load whose as-of time is below the GC threshold of a shard with a deletion waits for every shard's receipts, because any shard can be the
home of a purge of its keys. Separately, `getStartTimestamp` in `internal/cli/importer` fixes the as-of time on all spans that the user can see.

**Fix:** None was tried. A shard could record which homes its purges had, and wait only for those. The importer could fix the time on the file's span,
where that is known.

**Test:** The expected failure `TestLoadIntoAHealthyShardEndsWhileAnotherHasNoQuorum` in `internal/simulation`. It covers only the old job.
