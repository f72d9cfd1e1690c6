# Behind 100,000 tombstones, a first scan and scans at varying timestamps are over 10 times slower

State: open

**Found by:** the project's own review; the manual or the journal admitted it, and a model tester of storage measured it on real processes.

**How it showed:** A replica's first scan took 38 to 63 ms, which is 140 to 260 times the usual. Scans at random historical timestamps were
9 to 12 times slower.

**Cause:** The first scan on each replica builds the deletion vectors and summaries. A block that mixes hidden versions with later ones is
examined again at each new timestamp.

**What is left:** No fix was attempted. The first needs stored deletion vectors, and the second another index.

**Test:** `TestFirstScanBehindManyTombstonesIsCheap` and `TestScansAtVaryingTimestampsBehindManyTombstonesAreCheap` in `internal/lsm`, which
count work.
