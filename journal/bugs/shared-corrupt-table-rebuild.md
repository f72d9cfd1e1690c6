# Replicas that share a corrupt table were not rebuilt on a disk that cannot hold them twice

State: fixed

**Found by:** a model tester of the storage fixes. `128b67c` has it too.

**How it showed:** A node had 78 MiB of tables and 24 MiB free when its shard split. The parts' compactions did not fit, so they kept sharing
a table, which was then damaged. Neither replica was rebuilt in the 45 s observed, so both shards tolerated one failure fewer. Without the
split, the rebuild took 3 s.

**Cause:** `DiscardTables` [made room for a snapshot](corrupt-rebuild-space.md) by removing only tables with one reference. Each corrupt
replica kept the table for the other.

**Fix:** A table is removed once every checkpoint that has it belongs to a corrupt replica for which a leader's snapshot has found the disk full.
A table that a running replica shares stays. The disk then has to hold the corrupt part twice, as for [any follower](snapshot-needs-disk-space.md).

**Tests:** `TestReplicasThatShareACorruptTableAreRebuiltOnADiskThatHoldsThemOnce` and `TestSharedCorruptTableStaysUntilEachOfItsShardsHasALeader` in `internal/store`.
On five processes, with a shared table of 59 MiB and 20 MiB free, both replicas were rebuilt within 2 s, and before not in 30 s (one run each).

**Cost:** The readable parts of the shared table are gone before its replacements have arrived.
