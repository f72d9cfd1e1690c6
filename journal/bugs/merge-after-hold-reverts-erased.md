# A merge after a hold's release returns erased purges to `committed`

State: fixed

**Found by:** a model tester who checked a record of clients' requests.

**How it showed:** A shard merged into one whose hold had just been released. For 5 s its erased purge said `committed` and blamed restored disks, and its time of
erasure stayed 29 s later.

**Cause:** From the start of the copy, the target's erasure watermark also stands for the source's keys. Only its GC threshold was checked, which jumps at the
release, before the tables are rewritten.

**Fix:** Each voter of the target must have erased its tables through the reported watermark of the source's keys before the merge begins.
Requiring the erasure target instead blocked every merge of a seed with a deadline of 1.1 s, whose tables never caught up with it.

**Test:** `TestMergeAfterAHoldKeepsAPurgeErased` in `internal/simulation`.

**Cost:** Such a merge waits for the rewrite. Not measured.
