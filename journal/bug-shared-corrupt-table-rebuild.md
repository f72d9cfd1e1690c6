# Replicas that share a corrupt table are not rebuilt on a disk that cannot hold them twice

State: open

**Found by:** a model tester of the storage fixes. `128b67c` has it too.

**How it showed:** A node had 78 MiB of tables and 24 MiB free when its shard split. The parts' compactions did not fit, so they kept sharing
a table, which was then damaged. Neither replica was rebuilt in the 45 s observed, so both shards tolerated one failure fewer. Without the
split, the rebuild took 3 s.

**Cause:** `DiscardTables` [makes room for a snapshot](bug-corrupt-rebuild-space.md) by removing only tables with one reference. Each corrupt
replica keeps the table for the other.

**What is left:** No fix was attempted, for lack of time. A table could be removed once every checkpoint that refers to it belongs to a
corrupt replica for which a leader has offered a snapshot.

**Test:** `TestReplicasThatShareACorruptTableAreRebuiltOnADiskThatHoldsThemOnce` in `internal/store`.
