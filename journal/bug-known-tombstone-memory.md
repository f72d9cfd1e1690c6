# Range tombstones take a node far beyond its memory

State: open

**Found by:** the project's own review; the manual or the journal admitted it, and a model tester of access and limits showed it on real
processes.

**How it showed:** 80 purges of 1,000 spans with bounds of 2 KiB took every node to 700 MiB under `--memory 128MiB`, also after a restart.

**Cause:** The tombstone index is wholly in memory until the history ends, and admission does not consider it. Seals and the stored results
of writes have no bound either.

**What is left:** No fix was attempted. Refusing range deletes above a budget bounds it, but must not let one tenant block another's
deletion.

**Test:** `TestTombstonesStayWithinTheNodesMemory` in `internal/store`.
