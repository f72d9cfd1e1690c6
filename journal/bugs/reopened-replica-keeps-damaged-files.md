# A replica that installs a snapshot during another shard's corruption keeps its node's damaged files

State: fixed

**Found by:** a seed of the simulation, one of about 7,000.

**How it showed:** A node had kept the tables of a damaged manifest, and then found a corrupt table. It never removed the kept files, so no later purge became `erased`.

**Cause:** The loss record lists each other shard as complete only if its replica is intact. One that is being reopened after a snapshot has no replica at that moment.
Only an admission completes a shard, and a reopened replica that was Current needs none.

**Fix:** The node's periodic maintenance completes such a shard once its replica is durably verified.

**Test:** `TestShardThatInstallsASnapshotDuringAnotherShardsLossStaysComplete` in `internal/store`.

**Cost:** A node with a loss record visits its replicas once more in each period.
