# One node below its disk reserve keeps a purged shard bound on every node

State: open

**Found by:** a model tester of the fixes for compactions. Release 0.11.0 has it too.

**How it showed:** One of three nodes had 50 MiB free, below its reserve of 75 MiB. A purge removed the row at a shard's bound. After two deadlines the key was still in the files of both healthy
nodes, in two of two runs. The receipt said `overdue`, and named no disk. It was erased 18 s after space was freed.

**Cause:** `checkShard` in `internal/merge` refuses a merge if any replica's disk is below its reserve, even if it removes a purged bound and has no row to copy.

**Fix:** None was tried. Such a merge could need only the space for its copy, and the receipt could name the node.

**Test:** The expected failure `TestPurgedBoundIsErasedWhileOneDiskIsBelowItsReserve` in `internal/simulation`.

**Cost:** None.
