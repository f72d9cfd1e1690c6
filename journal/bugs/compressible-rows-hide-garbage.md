# A purge among very compressible rows frees no space

State: fixed

**Found by:** a model tester of the fixes to tables and size estimates.

**How it showed:** 80 values of 4 MiB, nearly all zeros, were written among 20,000 random rows of 1,000 bytes. After a purge of the random rows, which were over 99% of the files,
the tables kept their 18 MiB for the 90 s of the run. `b80e273` freed them after 34 s. No answer was wrong.

**Cause:** Garbage is estimated as the file's length times a fraction of its samples, which are spaced by raw bytes. `261267e` repeated a large row for each distance, so the
zeros took 94% of the samples.

**Fix:** [That commit is undone](point-delete-reclamation.md), and a row has at most one sample again. The tester's case shrinks to 6 KiB after 34 s.

Compressible rows that were no larger than the sample distance still took most samples. Tables now have [samples by stored bytes](../table-revisions.md#garbage-in-stored-bytes) too.
Those of earlier formats keep the old estimate until they are rewritten.

**Tests:** `TestPurgeAmongAFewLargeCompressibleRowsFreesItsSpace` in `internal/lsm`. `TestPurgeAmongManyCompressibleRowsFreesItsSpace` has the second case.
