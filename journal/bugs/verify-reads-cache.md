# `verify` passed on corrupt tables whose blocks were in the cache

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** After one `verify`, a block was damaged on all five disks. The next `verify` said `CONSISTENT`, and no rebuild started. After a restart the shard was unavailable.

**Cause:** The digest is an ordinary scan, which reads the block cache first and skips purged versions.

**Fix:** Each page also reads its keys from the file of every table, as the scrub does, and the last page reads the footers and filters. A page ends early after
32 MiB of one table, so purged versions cannot make a request unbounded. A shard's only replica reports the damage and keeps running, as for a [missing table](missing-table-undetected.md).

**Test:** `TestVerifyReadsTheFilesOfCachedAndPurgedRows` in `internal/server`.

**Cost:** `verify` decodes each row twice, and also reads deleted versions. That was not timed.
