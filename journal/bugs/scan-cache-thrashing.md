# Latest scans stay 35 times slower once the deletion vectors outgrow the scan cache

State: fixed

**Found by:** a model tester of storage.

**How it showed:** With `--memory 256MiB` and 1,000,000 hidden versions, scans took 9 to 12 ms in a steady state, against 0.3 ms.

**Cause:** The cache evicted the small span summaries together with the large deletion vectors. Each scan then rebuilt vectors, which caused
the next eviction.

**Fix:** Summaries are spared while they take at most half of the cache. The reproduction's ratio fell to 1.0. Above that half, a tree's
summaries are still dropped together and rebuilt.

**Test:** `TestRepeatedScansStayCheapWhenDeletionVectorsExceedTheScanCache` in `internal/lsm`.

**Cost:** Deletion vectors can be left with half of the scan cache; not measured.
