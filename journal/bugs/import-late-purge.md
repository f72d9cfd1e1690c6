# An import restored the rows of a purge that was resolved below the read threshold

State: fixed

This entry describes the former import, which [loads](../import-as-a-load.md) have replaced. The test is now `TestLoadRulesOfTheFilter/filterWaitsForReceipts`.

- **Found by** a model tester of erasure, on real processes (3 of 3 runs, control 0 of 2). `c2d327b` has it too (3 of 4).
- **Symptom.** A cross-shard purge was decided during an import with `--exported-at`. Its home shard then had no quorum for longer than `--history`,
  which was 20 s. Between 1,453 and 4,096 purged rows, at most one chunk, were written after the purge's commit. The import exited with 0.
- **Cause.** The import checks the purges up to its listing of receipts, and the shard those above its read threshold. Nothing checked that the two
  intervals meet. The chunk in flight got `CONFLICT` from the prepared purge, and retried while the threshold passed the purge's commit timestamp.
  No serial order gives that result: the rows' timestamps follow the commit.
- **Fix.** Each row carries `checked_through`, a time of the cluster from before the listing. The shard answers `BELOW_GC_THRESHOLD` if its read
  threshold is above that. The import then reads the time, lists again, filters those rows and resends them. Entries without the field apply as before.
  The undo also lost its condition that a row precedes the commit.
- **Clocks.** `checked_through` comes from a node's clock. If that is more than `--history` ahead of the purge's home shard, the shard can accept the
  row, and the undo removes it. The row then stays only if the import is killed first, or the cutoff precedes the export. An exact bound exists for one
  key, the threshold in a refusal, but using only that would send every row of a plain file twice.
- **Test.** `TestPreconditionMatchesAPurgeResolvedBelowTheReadThreshold` and `TestImportChecksAPurgeThatHasLeftTheHistorySinceItsListing`.
- **Cost.** A new field of `if_not_purged`, 9 bytes per imported row in the log. An import resends one chunk for each `--history` that it runs.
