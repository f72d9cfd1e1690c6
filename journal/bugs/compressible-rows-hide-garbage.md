# A purge among very compressible rows frees no space

State: partly fixed

**Found by:** a model tester of the fixes to tables and size estimates.

**How it showed:** 80 values of 4 MiB, nearly all zeros, were written among 20,000 random rows of 1,000 bytes. After a purge of the random rows, which were over 99% of the files,
the tables kept their 18 MiB for the 90 s of the run. `b80e273` freed them after 34 s. No answer was wrong.

**Cause:** Garbage is estimated as the file's length times a fraction of its samples, which are spaced by raw bytes. `261267e` repeated a large row for each distance, so the
zeros took 94% of the samples.

**Fix:** [That commit is undone](point-delete-reclamation.md), and a row has at most one sample again. The tester's case shrinks to 6 KiB after 34 s.

**What is left:** The older error in the unit. Compressible rows that are no larger than the sample distance still take most samples, and the space then waits for a merge or erasure.
No fix was attempted. It needs a second set of samples, spaced by stored bytes, because split keys follow raw bytes.

**Tests:** `TestPurgeAmongAFewLargeCompressibleRowsFreesItsSpace` in `internal/lsm`. `TestPurgeAmongManyCompressibleRowsFreesItsSpace` has the remainder as an expected failure.

**Cost:** The bug that the commit had fixed is open again.
