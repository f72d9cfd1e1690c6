# `recover` mistook another cluster's writes for those of missing nodes

State: fixed

**Found by:** a model tester of the successors. No release had it.

**How it showed:** A cluster lost power, and a new one restored with `--take-over`. Two of the three old nodes returned. Each `recover` froze them, and failed because
"nodes that do not answer still write to the cluster's backup repository", although the third was stopped.

**Cause:** [The check for missing nodes that still serve](recovery-partitioned-history.md) compared the repository's highest timestamp, whoever had written it.

**Fix:** If the catalog records that a restore has taken over from this cluster, or from the writer that its attachment names, the report has only that cluster's timestamps.
Its missing nodes' change files still count. The successor is fenced, as its predecessor would be. Without the record, which is absent below cluster version 4 and expires with
the old cluster's last file, `recover` still refuses, and needs `--detach-backup`.

**Test:** `TestRecoveryIgnoresTheWritesOfAClusterThatHasTakenOver` in `internal/simulation`. On real processes, `recover` succeeded and kept the row that the backup lacked.

**Cost:** None.
