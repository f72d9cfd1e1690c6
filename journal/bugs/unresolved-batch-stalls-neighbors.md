# Unresolved writes with over 256 keys stop the backups of all keys between them

State: fixed

**Found by:** a model tester of the backups.

**How it showed:** A shard stopped during a batch with 300 keys on a healthy one. Twenty rows between those keys, written 45 s before the cluster was lost, were missing from `backup restore --allow-stale`.

**Cause:** Above 256 spans, the change writer omitted their hull, to bound the catalog.

**Fix:** Above that number, each round scans the hull's new changes, and writes the gaps that have any. The others stay stale, with the same rows. Writing every gap was rejected: a batch can have
over 100,000 keys, and each gap is a run of the catalog and a part of the restore. The first scan refused to read past the unresolved writes, and so found only the earlier changes.
A gap whose first change comes after `--history` needs a new base, which [waits](base-waits-for-unresolved-write.md).

**Test:** `TestLargeUnresolvedWriteDelaysNoChangeBetweenItsKeys` in `internal/simulation`.

**Cost:** Such a shard reads its changes twice, its files are 4 s older, and each changed gap adds a run. Not measured.
