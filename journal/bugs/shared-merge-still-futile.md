# Just above its reserve, a node merges all shared tables at once, and never erases

State: fixed

**Found by:** a model tester of the fix of [large-shard-blocks-erasure](large-shard-blocks-erasure.md), which misses this case. Release 0.12.0 has it too.

**How it showed:** After the split of a shard of 70 MiB, a node had 64 MiB free, with a reserve of 60 MiB. A purge stayed overdue while the node wrote 2.3 GiB a minute, in three of three runs. With 58 MiB free, it was erased in time.

**Cause:** Shared tables are rewritten one at a time only on a disk below its reserve. The one large rewrite fails, and frees its output again.

**Fix:** An erasure [rewrites one table at a time](../bounded-tables.md), and merges runs only if that fits.

**Test:** `TestPurgeIsErasedBesideSharedTablesJustAboveTheReserve` in `internal/simulation`.

**Cost:** One commit of the manifest per table.
