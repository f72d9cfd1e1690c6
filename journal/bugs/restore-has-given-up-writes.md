# A restore of a successor mixed in the writes that it had given up

State: fixed

**Found by:** a model tester of the successors. No release had it.

**How it showed:** Three of four nodes returned to old disks. The directory had no quorum, but the data shard served again until `recover`. While the successor had no base, the default restore
exited with 0, and had both the given-up writes and the successor's.

**Cause:** [A successor's change files continue its predecessor's](successor-unprotected-writes.md) from each shard's `resolved_through`. A shard that serves on old disks advances that past
the writes which they lack. `CheckWriterHistory` reads the same record, so a live undo would have loaded those rows.

**Fix:** The take-over checks `resolved_through` against the recovered directory before it records it:

- It counts only through the time for which that directory knows the ledger or the coverage. This needs no segment after the copy of the disks.
- If the directory is older than the ledger, or fenced, and the shard's log continues beyond the ledger, the span has no common time. The shard's disks may be older than the directory's.
  The default restore is then refused until the span has a base.

Recording nothing whenever the directory is older than the ledger was rejected by argument: it refuses every recovery that gives up writes, even if no shard has served since.
The directory is no witness if it has not been rolled back. [The gaps of the log](rolled-back-shard-continues-change-files.md) cover that case.

**Test:** `TestShardThatHasServedOnOldDisksContinuesNoChangeFiles` and `TestSuccessorContinuesOnlyTheChangeFilesThatItsDirectoryKnows` in `internal/simulation`. Both also check `CheckWriterHistory`.
On four processes, the restore was refused, and it equalled the successor if the shard had not served.

**Cost:** A successor writes again the changes since its directory last answered, and needs new bases if the history no longer reaches that time. An undo of a purge of that interval needs `--at`.
An old directory causes the refusal for a current shard too, because the two cases look alike. `TestBackupsHaveTheWritesBetweenARestoreAndARecoveryThatLostItsEnd`
has such a shard, so it now expects the refusal, the predecessor's writes with `--allow-stale`, and all rows once the bases exist.
