# Just above its reserve, a node merges all shared tables at once, and never erases

State: open

- Group: Erasure and access
- Trigger: After a split, a node has more free space than its reserve, but less than the shard's tables
- Effect: Erasure waits, and repeats a rewrite that cannot fit
- Workaround: Free space on that node

**Found by:** a model tester of the fix of [large-shard-blocks-erasure](large-shard-blocks-erasure.md), which misses this case. Release 0.12.0 has it too.

**How it showed:** After the split of a shard of 70 MiB, a node had 64 MiB free, with a reserve of 60 MiB. A purge stayed overdue while the node wrote 2.3 GiB a minute, in three of three runs. With 58 MiB free, it was erased in time.

**Cause:** Shared tables are rewritten one at a time only on a disk below its reserve. The one large rewrite fails, and frees its output again.

**Fix:** None was tried. `selectTableOfSplit` could apply, and precede the erasure, whenever the erasure's output cannot fit.

**Test:** The expected failure `TestPurgeIsErasedBesideSharedTablesJustAboveTheReserve` in `internal/simulation`.

**Cost:** None.
