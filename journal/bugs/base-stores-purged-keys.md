# A base that followed a purge stored purged keys

State: fixed

**Found by:** a model tester of the fixes for bases, on real processes. Release 0.12.0 has it too.

**How it showed:** A first base between a purge and its erasure had none of the purged rows, but one of their keys for each MiB of them. The receipt did not name the repository.

**Cause:** A page ended at the next stored key, even a deleted or hidden one, and that key became the bound of a piece or run.

**Fix:** A page ends only at a key of which the base has a record. On real processes, the scenario then found no purged key, instead of 10 to 14.
A [run that continues another](purged-bound-outlives-keep.md) still starts at a key that was visible to its predecessor.

**Test:** `TestBaseAfterAPurgeHasNoPurgedKey` in `internal/simulation`, which finds nine keys without the fix.

**Cost:** A full page also reads the deleted rows that follow it, at most to its shard's end, and `--backup-rate` does not limit that read. It uses no more memory.
No format changes. A node of 0.12.0 writes such bounds until it is upgraded.
