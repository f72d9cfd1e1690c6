# A base that followed a purge stored purged keys

State: open

**Found by:** a model tester of the fixes for bases, on real processes.

**How it showed:** A first base between a purge and its erasure had one purged key for each MiB of purged rows, and the receipt did not name the repository.

**Cause:** A page ended at the next stored key, even a hidden one, which became the bound of a piece or run.

**Fix:** None yet.

**Test:** `TestBaseAfterAPurgeHasNoPurgedKey` in `internal/simulation`, which is expected to fail.

**Cost:** None.
