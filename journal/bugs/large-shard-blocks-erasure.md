# After a split, a node with less free space than the shard's tables stops erasure

State: open

**Found by:** a model tester of the fixes for full disks. It predates them.

**How it showed:** A shard of 75 MiB split, so both parts shared its tables. One of three nodes then had 70 MiB left: below its reserve, and above its reservations of 21 MiB. A purge of one row was not erased after
two deadlines, in 3 of 3 runs if the row was the bound and 1 of 2 otherwise. The receipt said `overdue` and named the node, but not its disk. With free space it was erased after 36 s.
At the default `--split-size`, that needs a volume under about 30 GiB, by the formula of the reservations.

**Cause:** Erasure cannot revise a shared table in place (`isOwn`), so it rewrites the whole shard into one output, fails with `ENOSPC`, and repeats that every two seconds. Each table would fit alone.
`prepareVoter` refuses the merge of the bound for the same reason.

**Test:** `TestPurgeIsErasedBesideASharedTableThatExceedsTheFreeSpace` in `internal/simulation`.
